package command

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// TestScenarios runs the stories in testdata/scenarios. Regenerate them with -rewrite.
//
//	run [resp3] [effects]   a command on each line; an indented line continues the last
//	horizon ms=N            raises the horizon
//	deliver, settle         see post
//	clock ms=N [doubt=N]    sets the time, and how much earlier it may be, so that writes find the head behind with expiry
//	expire most=N           deletes what has expired, as the head does
//	dump                    shows the whole state
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		d, courier := newDB(t), new(post)
		datadriven.RunTest(t, path, func(t *testing.T, td *datadriven.TestData) string {
			defer d.checkCounts()
			switch td.Cmd {
			case "run":
				return d.runScript(td)
			case "horizon":
				var ms int64
				td.ScanArgs(t, "ms", &ms)
				d.state.Apply(RaiseHorizon(d.state, time.UnixMilli(ms)))
				return Horizon(d.state).UTC().Format(time.RFC3339Nano)
			case "deliver", "settle":
				return courier.run(t, d, td)
			case "clock":
				td.ScanArgs(t, "ms", (*int64)(&d.now))
				d.overdue, d.doubt = true, kv.Doubt{}
				td.MaybeScanArgs(t, "doubt", (*int64)(&d.doubt.Span))
				return ""
			case "expire":
				var most int
				td.ScanArgs(t, "most", &most)
				d.expire(FirstAlarm(), most)
				return describe(d.effects)
			case "dump":
				return describe(d.state.Dump())
			}
			t.Fatalf("unknown directive %s", td.Cmd)
			return ""
		})
	})
}

func (d *db) runScript(td *datadriven.TestData) string {
	d.protocol = RESP2
	if td.HasArg("resp3") {
		d.protocol = RESP3
	}
	var out strings.Builder
	for line := range strings.Lines(strings.ReplaceAll(td.Input, "\n ", " ")) {
		words := strings.Fields(line)
		for i := range words {
			words[i] = strings.Trim(words[i], `"`)
		}
		fmt.Fprintln(&out, d.do(words...))
		if td.HasArg("effects") {
			out.WriteString(describe(d.effects))
		}
	}
	return out.String()
}

// describe shows each Op, with the hashes in keys and fields left out.
func describe(b kv.Batch) string {
	var out strings.Builder
	for op := range b.Ops() {
		fmt.Fprint(&out, "  ", [...]string{kv.Put: "put", kv.Delete: "delete", kv.Clear: "clear"}[op.Kind], " ")
		switch op.Key[0] {
		case kv.SpaceData:
			out.Write(op.Key[keyPrefixLen:])
		case kv.SpaceExpiry:
			fmt.Fprintf(&out, "schedule %d %s\n", Alarm(op.Field).Time(), Alarm(op.Field).key()[keyPrefixLen:])
			continue
		case kv.SpaceReceipt:
			fmt.Fprintf(&out, "receipt %s", op.Key[3:])
		case kv.SpaceTimed:
			fmt.Fprintf(&out, "timed receipt %x", op.Key[1:17])
		case kv.SpaceIDList:
			fmt.Fprintf(&out, "IDs of %s", op.Key[1:])
		case kv.SpaceTombstone:
			out.WriteString("tombstone")
		default:
			fmt.Fprintf(&out, "chain %s", op.Key[1:])
		}
		if len(op.Field) > 0 && op.Field[0] <= fieldDeadline && op.Key[0] != kv.SpaceIDList {
			fmt.Fprintln(&out, describeDeadline(op))
			continue
		}
		if len(op.Field) > 0 && op.Key[0] == kv.SpaceData && isIndex(op.Field) {
			fmt.Fprintf(&out, " %q", op.Field)
		} else if len(op.Field) > 0 && op.Key[0] == kv.SpaceData {
			fmt.Fprintf(&out, " [%s]", op.Field[memberPrefixLen:])
		} else if len(op.Field) > 0 {
			fmt.Fprintf(&out, " [%s]", op.Field)
		}
		switch {
		case op.Kind != kv.Put:
		case op.Key[0] == kv.SpaceData:
			fmt.Fprintf(&out, " = %q", op.Value)
		default:
			fmt.Fprintf(&out, " = %d bytes", len(op.Value))
		}
		out.WriteByte('\n')
	}
	return out.String()
}

// The bytes below are on users' disks. A change to them needs a new format version.
func TestDiskFormatIsStable(t *testing.T) {
	d := newDB(t)
	d.do(strings.Fields("TXN {t} id 5 REQUIRE GE 0 GET {t}s 3 INCRBY {t}s 7 4 HSET {t}h f v 3 SADD {t}m x 2 GETDEL {t}s")...)
	d.do(strings.Fields("TXN {t} 00000000-03e8-7000-8000-000000000001 4 SET {t}s v GET")...)
	d.now = 1000
	d.do(strings.Fields("TXN {t} timed 4 HSET {t}e f v 6 HPEXPIRE {t}e 1 FIELDS 1 f 3 PEXPIRE {t}e 2")...)
	d.state.Apply(RaiseHorizon(d.state, time.UnixMilli(999)))
	datadriven.RunTest(t, "testdata/format", func(*testing.T, *datadriven.TestData) string {
		var out strings.Builder
		for op := range d.state.Dump().Ops() {
			fmt.Fprintf(&out, "%x [%x] [%x]\n", op.Key, op.Field, op.Value)
		}
		return out.String()
	})
}
