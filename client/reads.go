package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/rueidis"
)

// Get returns a key's value, or [ErrNotFound].
func (c *Client) Get(ctx context.Context, key string) (string, error) {
	return readAs(ctx, c, text, "GET", key)
}

// GetInt returns a key's value as a number. A missing key counts as 0, as it
// does for [Txn.IncrBy] and [Operand.AtLeast].
func (c *Client) GetInt(ctx context.Context, key string) (int64, error) {
	return readAs(ctx, c, number, "GET", key)
}

// MGet returns the values of those keys that exist, all as of one instant.
// The keys must share a {hash tag}.
func (c *Client) MGet(ctx context.Context, keys ...string) (map[string]string, error) {
	if len(keys) == 0 {
		return map[string]string{}, nil
	}
	return readAs(ctx, c, present(keys), "MGET", keys[0], keys[1:]...)
}

// Exists reports whether there is such a key.
func (c *Client) Exists(ctx context.Context, key string) (bool, error) {
	return readAs(ctx, c, (*rueidis.RedisMessage).AsBool, "EXISTS", key)
}

// HGet returns one field of a hash, or [ErrNotFound].
func (c *Client) HGet(ctx context.Context, key, field string) (string, error) {
	return readAs(ctx, c, text, "HGET", key, field)
}

// HGetInt returns one field of a hash as a number. A missing field counts as 0.
func (c *Client) HGetInt(ctx context.Context, key, field string) (int64, error) {
	return readAs(ctx, c, number, "HGET", key, field)
}

// HMGet returns those of the fields that a hash has, all as of one instant.
func (c *Client) HMGet(ctx context.Context, key string, fields ...string) (map[string]string, error) {
	return readAs(ctx, c, present(fields), "HMGET", key, fields...)
}

// HGetAll returns a whole hash. A missing one is empty.
func (c *Client) HGetAll(ctx context.Context, key string) (map[string]string, error) {
	return readAs(ctx, c, (*rueidis.RedisMessage).AsStrMap, "HGETALL", key)
}

// HLen returns the number of fields in a hash.
func (c *Client) HLen(ctx context.Context, key string) (int64, error) {
	return readAs(ctx, c, number, "HLEN", key)
}

// SIsMember reports whether a set holds the member.
func (c *Client) SIsMember(ctx context.Context, key, member string) (bool, error) {
	return readAs(ctx, c, (*rueidis.RedisMessage).AsBool, "SISMEMBER", key, member)
}

// SMembers returns a whole set. A missing one is empty.
func (c *Client) SMembers(ctx context.Context, key string) ([]string, error) {
	return readAs(ctx, c, (*rueidis.RedisMessage).AsStrSlice, "SMEMBERS", key)
}

// SCard returns the number of members in a set.
func (c *Client) SCard(ctx context.Context, key string) (int64, error) {
	return readAs(ctx, c, number, "SCARD", key)
}

// decoder turns a reply into a Go value.
type decoder[T any] = func(*rueidis.RedisMessage) (T, error)

func readAs[T any](ctx context.Context, c *Client, decode decoder[T], command, key string, args ...string) (value T, err error) {
	reply, err := c.do(ctx, read, key, append([]string{command, key}, args...)...)
	if err != nil {
		return value, err
	}
	if value, err = decode(&reply); err != nil && !errors.Is(err, ErrNotFound) {
		err = fmt.Errorf("%w: %s %s: %v", ErrInvalid, command, key, err)
	}
	return value, err
}

func text(reply *rueidis.RedisMessage) (string, error) {
	if reply.IsNil() {
		return "", ErrNotFound
	}
	return reply.ToString()
}

func number(reply *rueidis.RedisMessage) (int64, error) {
	if reply.IsNil() {
		return 0, nil
	}
	return reply.AsInt64()
}

// present pairs names with an array of values, and leaves out the nil ones.
func present(names []string) decoder[map[string]string] {
	return func(reply *rueidis.RedisMessage) (map[string]string, error) {
		values, err := reply.ToArray()
		if err != nil || len(values) != len(names) {
			return nil, errors.New("the reply does not have one value for each name")
		}
		found := make(map[string]string, len(names))
		for i, name := range names {
			if value, err := values[i].ToString(); err == nil {
				found[name] = value
			}
		}
		return found, nil
	}
}
