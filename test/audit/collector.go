package main

import (
	"fmt"
	"strconv"
	"time"
)

// collector is a client that makes a node's reads slow. It keeps hashes of 100 KB to 1 MB,
// which the cache holds as pages, and sends pipelines that a node spreads over its readers.
type collector struct {
	*traffic
	stocked int // the last vault that it has filled
}

const (
	openVaults = 4
	vaultLife  = 40 * time.Second // so that no log gets long
)

func vaultAccount(vault int) string { return fmt.Sprint("vault", vault) }

func (c *collector) newestVault() int { return openVaults + int(c.now()*openVaults/vaultLife) }
func (c *collector) vault() int       { return c.newestVault() - c.IntN(openVaults) }

func (c *collector) batch() []op {
	if c.stocked < c.newestVault() {
		c.stocked++
		return []op{c.stock(c.stocked)}
	} else if c.IntN(20) == 0 {
		return c.sweep()
	}
	ops, vault := make([]op, 1+c.IntN(4)), c.vault()
	for i := range ops {
		if ops[i] = c.inspect(vault); c.IntN(4) == 0 {
			ops[i] = c.rearrange(vault)
		}
	}
	return ops
}

// sweep is a deep pipeline of reads that mostly go to the disk. Some are followed by
// a write to their keys, which they must not see, and by the same read, which must.
func (c *collector) sweep() (ops []op) {
	for range 50 + c.IntN(250) {
		account := c.account()
		key := keysOf(account)
		both := op{account: account, args: []string{"MGET", key("left"), key("wallet"), key("right")}}
		switch n := c.IntN(20); {
		case n < 2:
			ops = append(ops, both, c.write(account), both)
		case n < 4:
			vault := vaultAccount(c.vault())
			ops = append(ops, op{account: vault, args: []string{"HLEN", keysOf(vault)("huge")}})
		case n < 8:
			ops = append(ops, op{account: account, args: c.read(account)})
		default:
			ops = append(ops, both)
		}
	}
	return ops
}

func (c *collector) inspect(vault int) op {
	account := vaultAccount(vault)
	key := keysOf(account)("huge")
	switch n := c.IntN(20); {
	case n < 1:
		return op{account: account, args: []string{"HGETALL", key}}
	case n < 4:
		return op{account: account, args: []string{"HLEN", key}}
	case n < 8:
		return op{account: account, args: []string{"HGET", key, c.field(hugeFields)}}
	}
	return op{account: account, args: []string{"HMGET", key, firstField, c.field(hugeFields), lastField}}
}

// These lie on different pages, and every change to a vault sets both.
const firstField, lastField = "f0", "f999"

func (c *collector) stock(vault int) op {
	return c.change(vault, func(key, token string) []string {
		step, value := []string{"HSET", key}, token+padding[:itemBytes(vault)]
		for i := range hugeFields {
			step = append(step, "f"+strconv.Itoa(i), value)
		}
		return step
	})
}

func itemBytes(vault int) int { return []int{36, 100, 240, 480}[vault%4] }

func (c *collector) rearrange(vault int) op {
	if c.IntN(200) == 0 {
		return c.stock(vault)
	}
	return c.change(vault, func(key, token string) []string {
		switch n := c.IntN(1000); {
		case n < 1:
			return []string{"DEL", key}
		case n < 5: // too large for any page, until the next change replaces it
			return []string{"HSET", key, firstField, padding[:60<<10]}
		case n < 10: // enough to split a page
			return []string{"HSET", key, c.field(hugeFields), token + padding[:10<<10]}
		case n < 300:
			return []string{"HDEL", key, c.field(hugeFields)}
		}
		return []string{"HSET", key, c.field(hugeFields), token + padding[:c.IntN(2*itemBytes(vault))]}
	})
}

func (c *collector) change(vault int, step func(key, token string) []string) op {
	account, token := vaultAccount(vault), newToken()
	key := keysOf(account)
	return txn(account, "order-"+token, []string{"APPEND", key("log"), token},
		[]string{"HSET", key("huge"), firstField, token, lastField, token}, step(key("huge"), token))
}
