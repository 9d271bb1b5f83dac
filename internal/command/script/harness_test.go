package script

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// stub answers every command with the same reply.
type stub struct {
	reply string
	spent int
	limit int // on the steps, unless it is 0
	err   error
}

func (s *stub) Call([][]byte, bool) ([]byte, int, error) { return []byte(s.reply), 0, s.err }

func (s *stub) Permits([][]byte) (bool, error) { return true, nil }

func (s *stub) Spend(steps int) error {
	if s.spent += steps; s.limit > 0 && s.spent > s.limit {
		return s.err
	}
	return nil
}

// show defines S, on one line so that errors name the same. It sorts keys, since Lua promises no order.
const show = `local function S(...) local shown = {} for i = 1, select('#', ...) do local v = select(i, ...) ` +
	`if type(v) == 'table' then local pairs_ = {} for k, x in pairs(v) do pairs_[#pairs_ + 1] = S(k) .. '=' .. S(x) end ` +
	`table.sort(pairs_) v = '{' .. table.concat(pairs_, ' ') .. '}' elseif type(v) == 'string' then v = "'" .. v .. "'" ` +
	`elseif type(v) == 'function' or type(v) == 'userdata' then v = type(v) elseif v ~= v then v = 'nan' elseif v == 0 then v = 0 end ` +
	`shown[i] = tostring(v) end return table.concat(shown, ', ') end `

// These are for redis_test.go, which is outside the package since resp imports it.
const Show = show

var Words, Evaluate = words, evaluate

func words(text string) (all [][]byte) {
	for word := range strings.FieldsSeq(text) {
		all = append(all, []byte(word))
	}
	return all
}

// evaluate returns a script's reply, or its error as one.
func evaluate(host Host, source string) string {
	reply, err := Invocation{Source: []byte(source), Keys: words("k"), Args: words("a 3"), Seed: rand.Uint64()}.Run(host, new(int), nil)
	if err != nil {
		return "-" + err.Error() + "\r\n"
	}
	return string(reply)
}

func BenchmarkPurchase(b *testing.B) {
	host, in := &stub{reply: ":500\r\n"}, Invocation{Keys: words("{p}:gold {p}:bag"), Args: words("300 sword"), Source: []byte(`
		local price = tonumber(ARGV[1])
		if tonumber(redis.call('GET', KEYS[1]) or 0) < price then return redis.error_reply('REFUSED too little gold') end
		redis.call('HINCRBY', KEYS[2], ARGV[2], 1)
		return redis.call('DECRBY', KEYS[1], price)`)}
	b.ReportAllocs()
	var out []byte
	for b.Loop() {
		var err error
		if out, err = in.Run(host, new(int), out[:0]); err != nil {
			b.Fatal(err)
		}
	}
}
