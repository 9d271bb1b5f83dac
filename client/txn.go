package client

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/redis/rueidis"
)

// Txn is a list of steps that take effect all together or not at all, and at
// most once however often it is committed. Its keys must share a {hash tag}.
//
// Each method adds a step and returns the Txn. Once built, a Txn may be
// committed from many goroutines.
type Txn struct {
	id     string
	key    string   // the first that a step names, which routes the Txn
	hasKey bool     // The empty string is a key too.
	words  []string // the steps as TXN takes them
}

// NewTxn starts a Txn with a fresh request ID. The cluster remembers that ID
// for its request-retention, a day by default.
func NewTxn() *Txn { return NewTxnWithID(uuid.Must(uuid.NewV7()).String()) }

// NewTxnWithID starts a Txn with the caller's request ID, of 1 to 128 bytes.
// Use an order or receipt number, and a retry is safe even from another process.
// It belongs to the hash tag of the Txn's keys, so other players may use the same.
// An ID that is not a UUIDv7 is remembered for good.
func NewTxnWithID(id string) *Txn { return &Txn{id: id} }

// ID returns the request ID.
func (t *Txn) ID() string { return t.id }

// Require refuses the whole Txn unless the condition holds after the steps before it.
func (t *Txn) Require(c Condition) *Txn {
	return t.keyedStep(c.of.key, append([]string{"REQUIRE", c.op, c.value, c.of.command, c.of.key}, c.of.args...))
}

// Set gives a key a value.
func (t *Txn) Set(key, value string) *Txn { return t.Do("SET", key, value) }

// Del removes a key of any type. Its reply is 1 if there was one.
func (t *Txn) Del(key string) *Txn { return t.Do("DEL", key) }

// IncrBy adds to a number. Its reply is the new value.
func (t *Txn) IncrBy(key string, n int64) *Txn { return t.Do("INCRBY", key, decimal(n)) }

// DecrBy subtracts from a number. Its reply is the new value.
func (t *Txn) DecrBy(key string, n int64) *Txn { return t.Do("DECRBY", key, decimal(n)) }

// HSet gives a field of a hash a value. Its reply is 1 if the field is new.
func (t *Txn) HSet(key, field, value string) *Txn { return t.Do("HSET", key, field, value) }

// HDel removes fields from a hash. Its reply is how many it had of them.
func (t *Txn) HDel(key string, fields ...string) *Txn { return t.Do("HDEL", key, fields...) }

// HIncrBy adds to a field of a hash. Its reply is the new value.
func (t *Txn) HIncrBy(key, field string, n int64) *Txn {
	return t.Do("HINCRBY", key, field, decimal(n))
}

// SAdd adds members to a set. Its reply is how many are new.
func (t *Txn) SAdd(key string, members ...string) *Txn { return t.Do("SADD", key, members...) }

// SRem removes members from a set. Its reply is how many it had of them.
func (t *Txn) SRem(key string, members ...string) *Txn { return t.Do("SREM", key, members...) }

// Do adds any command on keys, such as Do("SET", key, value, "NX") or Do("GET", key).
func (t *Txn) Do(command, key string, args ...string) *Txn {
	return t.keyedStep(key, append([]string{command, key}, args...))
}

func (t *Txn) keyedStep(key string, words []string) *Txn {
	t.step(key, words)
	t.hasKey = true
	return t
}

// step takes an empty key for none.
func (t *Txn) step(key string, words []string) *Txn {
	if !t.hasKey {
		t.key, t.hasKey = key, key != ""
	}
	t.words = append(append(t.words, strconv.Itoa(len(words))), words...)
	return t
}

// largeWriteBytes is about where a node begins to count a write as large.
const largeWriteBytes = 15 << 10

// Commit applies the Txn, and returns a reply for each step. If its ID has been
// committed before, Commit applies nothing and returns what that first one did,
// or [ErrIDReused] if that had other steps.
//
// With any error but [ErrInDoubt], this call has applied nothing.
func (c *Client) Commit(ctx context.Context, t *Txn) ([]Reply, error) {
	kind := write
	if len(t.words) > 1 && strings.EqualFold(t.words[1], "TAGERASE") { // It may wait for a transfer, and no purchase should wait behind it.
		kind = longWrite
	} else if sizeOf(t.words) >= largeWriteBytes {
		kind = largeWrite
	}
	reply, err := c.do(ctx, kind, t.key, append([]string{"TXN", t.key, t.id}, t.words...)...)
	if err != nil {
		return nil, err
	}
	steps, err := reply.ToArray()
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrInDoubt, err)
	}
	return repliesOf(steps), nil
}

// TxnOutcome returns what [Client.Commit] would for the Txn that has used a request ID, without its steps, and changes nothing.
// Key is any with the Txn's hash tag. After [ErrNotFound] an attempt may still be on its way, so go on with the same ID.
// If a Transfer has used the ID, there are no replies, and the error is that of [Client.Outcome].
func (c *Client) TxnOutcome(ctx context.Context, key, id string) ([]Reply, error) {
	reply, err := c.do(ctx, read, key, "OUTCOME", key, id)
	switch {
	case err != nil:
		return nil, err
	case reply.IsNil():
		return nil, ErrNotFound
	case reply.IsArray():
		steps, err := reply.ToArray()
		return repliesOf(steps), err
	case Reply{reply}.String() == "PENDING":
		return nil, ErrPending
	}
	return nil, nil
}

func repliesOf(steps []rueidis.RedisMessage) []Reply {
	replies := make([]Reply, len(steps))
	for i, step := range steps {
		replies[i] = Reply{step}
	}
	return replies
}

// Reply is what one step of a Txn replied.
type Reply struct{ message rueidis.RedisMessage }

// Int returns a reply that is a number, and 0 for any other.
func (r Reply) Int() int64 {
	n, _ := r.message.AsInt64()
	return n
}

// String returns the reply as text, and "" for nil.
func (r Reply) String() string {
	if r.message.IsInt64() {
		return decimal(r.Int())
	}
	text, _ := r.message.ToString()
	return text
}

// IsNil reports whether the step replied nil, as GETDEL does for a missing key.
func (r Reply) IsNil() bool { return r.message.IsNil() }

func decimal(n int64) string { return strconv.FormatInt(n, 10) }
