package courier

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestATransferAgesThoughItsSerialIsOfTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{state: kv.NewMemory()}
		apply(h.state, parse(t, fields("SET {a}coins 5")))
		ahead := kv.Turn{Time: kv.Timestamp(time.Now().Add(48 * time.Hour).UnixMilli())}
		effects, _ := parse(t, fields("TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 1")).Execute(h.state, ahead, command.RESP2, nil)
		h.state.Apply(effects)
		courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
		courier.Stirred(0)
		go courier.Run(t.Context())
		time.Sleep(2 * time.Minute)
		if age := courier.Stats().Oldest; (age - 2*time.Minute).Abs() > time.Second {
			t.Errorf("after two minutes, its age is %v", age)
		}
	})
}
