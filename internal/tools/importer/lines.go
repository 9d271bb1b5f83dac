package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/tools/jsonline"
)

// Load is Run for the JSON lines of an export, in place of o.Source. It writes nothing unless it can make sense of them all.
func Load(ctx context.Context, o Options, lines io.Reader) (*Result, error) {
	o.setDefaults()
	defer o.replaced.close()
	j := o.job()
	saved, err := lockCheckpoint(o.Dir)
	if err != nil {
		return nil, err
	}
	defer saved.close()
	sorted, err := newSpool(filepath.Join(o.Dir, "lines"), o.Rewrite)
	if err != nil {
		return nil, err
	}
	defer sorted.close()

	sum, total := sha256.New(), int64(0)
	if err := spoolLines(ctx, io.TeeReader(lines, sum), sorted); err != nil {
		return nil, err
	}
	if err := eachAssembled(sorted, func(assembled) error { total++; return ctx.Err() }); err != nil {
		return nil, err
	}
	sorted.warnOfUnusedRules(o.Notice)
	o.Notice(noRequestIDs)
	j.Layout = fmt.Sprintf("lines %x", sum.Sum(nil))
	resumed, err := saved.load(j)
	if err != nil {
		return nil, err
	}
	r := newRun(o, saved, total)
	defer r.picket.close()
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	if err := r.copySpool(ctx, sorted); err != nil {
		return nil, err
	}
	return r.end(ctx, &Result{Resumed: resumed})
}

func spoolLines(ctx context.Context, lines io.Reader, sorted *spool) error {
	text, err := textOf(lines)
	if err != nil {
		return err
	}
	var marks jsonline.Marks
	decoder := json.NewDecoder(io.TeeReader(text, &marks))
	for number := uint64(1); ctx.Err() == nil; number++ {
		var line []jsonline.Word
		err := decoder.Decode(&line)
		if errors.As(err, new(*json.UnmarshalTypeError)) || err == jsonline.ErrNoWord || err == nil && len(line) < 3 {
			err = errors.New(`it is not an array of a command, a key and more, such as ["SET","wallet","100"], with strings, numbers or {"base64":"..."}`)
		} else if err == io.ErrUnexpectedEOF {
			err = errors.New("the file ends inside it, so its key may be only a part; to load the rest, leave out all of that key's lines")
		}
		if err == io.EOF && marks.IsCutShort() {
			return refuse("the export was cut short: it has only one of its first and last lines; nothing was imported. " +
				"If you left lines out on purpose, pipe the rest through `jq -c .`")
		} else if err == io.EOF && number == 1 {
			return refuse("there are no lines, as when an export has failed or matched no key; nothing was imported")
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			if rest, _ := io.ReadAll(decoder.Buffered()); bytes.HasPrefix(bytes.TrimSpace(rest), []byte("\ufeff")[:1]) { // The rest may be unread.
				err = errors.New("it begins with a byte order mark, as when two files have been joined; import each by itself")
			}
			return badLine(number, err)
		}
		words := []string{strings.ToUpper(string(line[0]))}
		if words[0] == "PENDING" {
			return badLine(number, fmt.Errorf("the transfer %.100q was under way, so its goods are in no key; restore the backup, "+
				"which finishes it, or export one that was taken with the writers stopped", line[2]))
		}
		for _, word := range line[2:] {
			words = append(words, string(word))
		}
		if err := sorted.add(number, string(line[1]), words); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func badLine(number uint64, err error) error {
	return refuse("JSON line %d (not counting empty ones): %w; nothing was imported", number, err)
}

// assembled is a key that has been put together from its lines.
type assembled struct {
	from string // its name there
	*contents
	unfit error
}

func eachAssembled(sorted *spool, use func(assembled) error) error {
	return sorted.eachKey(func(key, name string, commands []spooled) error {
		a := assembly{contents: &contents{deadline: noDeadline}}
		tooLarge := a.rename(name)
		for _, deadlines := range []bool{false, true} { // Deadlines come last, so that the lines may be in any order.
			for _, c := range commands {
				if strings.HasSuffix(c.words[0], "PEXPIREAT") != deadlines || tooLarge != nil {
					continue
				}
				err := a.apply(c.words[0], c.words[1:])
				if _, isUnfit := errors.AsType[unfit](err); isUnfit {
					tooLarge = err
				} else if err != nil {
					return badLine(c.number, fmt.Errorf("%.40q of %.100q %w", c.words[0], key, err))
				}
			}
		}
		return use(assembled{key, a.contents, tooLarge})
	})
}

// assembly makes a key's contents from the commands that an export has.
type assembly struct {
	*contents
	typed bool
}

var (
	errForm         = errors.New("is not in a form that an export has: see docs/run/import.md")
	errContradicted = errors.New("contradicts another line, as when two exports have been joined")
)

func (a *assembly) apply(name string, args []string) error {
	switch count := len(args); {
	case name == "SET" && count == 1:
		return a.setValue(args[0])
	case name == "HSET" && count%2 == 0:
		return a.addAll("hash", args, 2, func(c *contents, pair []string) error { return c.addField(pair[0], pair[1], noDeadline) })
	case name == "SADD":
		return a.addAll("set", args, 1, (*contents).addMembers)
	case name == "ZADD" && count%2 == 0:
		return a.addAll("zset", args, 2, func(c *contents, pair []string) error { return c.addScores([]string{pair[1], pair[0]}) })
	case name == "XADD" && count == 5 && strings.EqualFold(args[0], "MAXLEN") && args[1] == "0":
		var err error
		a.lastID, err = parseStreamID(args[2])
		return cmp.Or(err, a.addAll("stream", nil, 1, nil))
	case name == "XADD" && count >= 3 && count%2 == 1:
		return a.addAll("stream", args, count, func(c *contents, line []string) error {
			id, err := parseStreamID(line[0])
			return cmp.Or(err, c.addLine(id, line[1:]))
		})
	case name == "PEXPIREAT" && count == 1:
		return setDeadline(&a.deadline, a.typed, args[0])
	case name == "HPEXPIREAT" && count == 4 && strings.EqualFold(args[1], "FIELDS") && args[2] == "1":
		m, found := a.members[args[3]]
		if err := setDeadline(&m.deadline, found && a.kind == collectionKinds["hash"], args[0]); err != nil {
			return err
		}
		a.members[args[3]] = m
		return m.checkDeadline()
	}
	return errForm
}

func (a *assembly) setValue(value string) error {
	if a.typed && (a.kind != nil || a.value != value) {
		return errContradicted
	} else if len(value) > command.MaxValue {
		return errLongValue
	}
	a.typed, a.value = true, value
	return nil
}

// addAll adds a member for every so many arguments.
func (a *assembly) addAll(kind string, args []string, each int, parse func(*contents, []string) error) error {
	if !a.typed {
		a.typed, a.kind, a.members = true, collectionKinds[kind], map[string]member{}
	} else if a.kind != collectionKinds[kind] {
		return errContradicted
	}
	one := &contents{members: map[string]member{}}
	for ; len(args) > 0; args = args[each:] {
		if err := parse(one, args[:each]); err != nil {
			return err
		}
		for name, m := range one.members {
			if earlier, found := a.members[name]; found && earlier != m {
				return errContradicted
			}
			a.add(name, m)
		}
		clear(one.members)
	}
	return nil
}

func setDeadline(deadline *int64, exists bool, text string) error {
	at, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil || at < 0:
		return fmt.Errorf("has %.40q in place of milliseconds since 1970", text)
	case !exists:
		return errors.New("gives a deadline to what no line makes")
	case *deadline != noDeadline && *deadline != at:
		return errContradicted
	}
	*deadline = at
	return nil
}

// copySpool writes the keys a page at a time. Its cursor is how many it has dealt with.
func (r *run) copySpool(ctx context.Context, sorted *spool) error {
	const cursorName, pageBytes = "lines", 64 << 20
	done, _ := r.checkpoint.cursor(cursorName)
	var page []assembled
	seen, bytes := uint64(0), 0
	return eachAssembled(sorted, func(a assembled) error {
		if seen++; seen <= done {
			return nil
		}
		page, bytes = append(page, a), bytes+len(a.value)+a.bytes
		if len(page) < r.Parallel && bytes < pageBytes && seen < uint64(r.total) {
			return nil
		}
		outcomes, err := r.writePage(ctx, page)
		if err != nil {
			return err
		}
		page, bytes = nil, 0
		counts, err := r.checkpoint.advance(cursorName, seen, outcomes)
		r.report(counts)
		return cmp.Or(err, ctx.Err())
	})
}

func (r *run) writePage(ctx context.Context, page []assembled) ([]outcome, error) {
	outcomes, now := make([]outcome, len(page)), time.Now().UnixMilli()
	var group errgroup.Group
	for i, a := range page {
		group.Go(func() (err error) {
			if outcomes[i], err = r.writeKey(ctx, a.from, a.contents, a.unfit); err != nil {
				return fmt.Errorf("writing %.100q: %w", a.from, err)
			}
			if outcomes[i].Copied > 0 && isDue(a.deadline, now) {
				outcomes[i].Counts = Counts{Vanished: 1}
			}
			return nil
		})
	}
	return outcomes, group.Wait()
}
