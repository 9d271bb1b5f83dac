package client

import (
	"context"
	"errors"
)

// In what follows, tag is a {hash tag} with its braces, or any key that has it.

// TagKeys returns the names of all the keys with a hash tag.
func (c *Client) TagKeys(ctx context.Context, tag string) (keys []string, err error) {
	for cursor := "0"; ; {
		reply, err := c.do(ctx, read, tag, "TAGSCAN", tag, cursor, "COUNT", "1000")
		if err != nil {
			return nil, err
		}
		var p parser
		page := p.array(reply, 2)
		cursor, keys = p.text(page[0]), append(keys, p.texts(p.array(page[1], 0))...)
		if cursor == "0" || p.err != nil {
			return keys, p.err
		}
	}
}

// ExportTag returns all that the keys with a hash tag hold at one instant, as the commands that would make them anew.
func (c *Client) ExportTag(ctx context.Context, tag string) ([]Change, error) {
	reply, err := c.do(ctx, export, tag, "TAGEXPORT", tag)
	if err != nil {
		return nil, err
	}
	var p parser
	changes := p.changes(reply)
	return changes, p.err
}

// EraseTag removes the keys with a hash tag, and returns how many there were. It also removes the stored replies
// of the Txns that named them, which get [ErrIDErased] from then on. After an error, call it again.
func (c *Client) EraseTag(ctx context.Context, tag string) (keys int64, err error) {
	for more := true; more; {
		replies, err := c.Commit(ctx, NewTxn().Do("TAGERASE", tag))
		if err != nil {
			return keys, err
		} else if len(replies) != 1 {
			return keys, errors.Join(ErrInDoubt, errors.New("the reply is malformed"))
		}
		var p parser
		counts := p.array(replies[0].message, 2)
		if keys, more = keys+p.number(counts[0]), p.number(counts[1]) == 1; p.err != nil {
			return keys, p.err
		}
	}
	return keys, nil
}
