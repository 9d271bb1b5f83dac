package workload_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
)

func TestAJobReachesEveryPlayerOnceAndIsCountedApart(t *testing.T) {
	for job, isTurn := range map[workload.Job]func(*call) bool{
		workload.Logins:    func(c *call) bool { return c.name() == "SMEMBERS" },
		workload.CreditAll: func(c *call) bool { return c.isWrite() },
	} {
		f, config := startFake(t), small()
		config.Job, config.JobRate, config.ReadsPerWrite = job, 10_000, 1e12
		w := f.load(t, wire.Options{}, config)
		turns := map[string]int{}
		result := f.drive(t, w, 1<<30, func(c *call) {
			if c.run(); isTurn(c) {
				if turns[string(c.words[1])]++; len(turns) == config.Players {
					c.fake.calls = 1 << 30
				}
			}
		})
		must(t, w.Check(t.Context()).Err())
		if got := result.Job; got.Turns != config.Players || got.Reads.Count+got.Writes.Count == 0 || result.Writes.Count > 0 {
			t.Errorf("%s: the job did %+v, and the ordinary players wrote %d times", job, got, result.Writes.Count)
		}
	}
}

func TestAJobStartsOverIfAsked(t *testing.T) {
	f, config := startFake(t), small()
	config.Job, config.JobRate, config.JobAgain, config.ReadsPerWrite = workload.CreditAll, 10_000, true, 1e12
	w := f.load(t, wire.Options{}, config)
	credits := 0
	result := f.drive(t, w, 1<<30, func(c *call) {
		if c.run(); c.isWrite() {
			if credits++; credits == 3*config.Players {
				c.fake.calls = 1 << 30
			}
		}
	})
	must(t, w.Check(t.Context()).Err())
	if result.Job.Turns <= 2*config.Players {
		t.Errorf("the job took %d turns over %d players", result.Job.Turns, config.Players)
	}
}

func TestACollectorsInventoryIsCheckedDuringTheRun(t *testing.T) {
	f, config := startFake(t), small()
	config.Job, config.JobRate, config.Seed = workload.Collectors, 10, 7
	w := f.load(t, wire.Options{}, config)
	items := 0
	f.drive(t, w, 1<<30, func(c *call) {
		if c.run(); c.name() == "HGETALL" && string(c.words[1]) == "{p7:20}:inventory" {
			items, c.fake.calls = bytes.Count(c.reply, []byte("item-")), 1<<30
			c.reply = []byte("*0\r\n")
		}
	})
	if ledger := w.Check(t.Context()); items < 20_000 || ledger.Wrong != 1 || ledger.Players != 28 {
		t.Errorf("after %d items were withheld, the verdict was %+v", items, ledger)
	}
}

func TestLateRepeatsCatchAStoreThatForgetsRequestIDs(t *testing.T) {
	for _, test := range []struct {
		delay   time.Duration
		forgets bool
	}{{time.Millisecond, false}, {time.Hour, false}, {time.Hour, true}} { // those that outlast the run are sent by Check
		f, config := startFake(t), small()
		config.RepeatPercent, config.LateRepeat = 100, test.delay
		w := f.load(t, wire.Options{}, config)
		result := f.drive(t, w, 3000, nil)
		f.set(func() {
			f.meddle = func(c *call) {
				if c.isWrite() && test.forgets {
					c.words[2] = []byte(time.Now().String())
				}
				c.run()
			}
		})
		if ledger := w.Check(t.Context()); ledger.Correct == test.forgets || (result.LateRepeats > 0) != (test.delay < time.Hour) {
			t.Errorf("with %+v, %d repeats were sent late, and the verdict was %+v", test, result.LateRepeats, ledger)
		}
	}
}

func TestShapeMultipliesTheRate(t *testing.T) {
	f, config := startFake(t), small()
	config.InFlight, config.Rate, config.Shape, config.Duration = 0, 1000, []float64{1, 5}, 400*time.Millisecond
	config.SaveBytes = 0
	w := f.load(t, wire.Options{}, config)
	result := w.Drive(t.Context())
	must(t, w.Check(t.Context()).Err())
	// An open loop counts every arrival, however slow the machine: 200 and then 1,000.
	if arrived := result.Reads.Count + result.Writes.Count; arrived < 800 || arrived > 1500 {
		t.Errorf("%d operations arrived, want about 1,200", arrived)
	}
}
