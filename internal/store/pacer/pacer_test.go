package pacer

import (
	"testing"
	"time"
)

// disk runs a stream of 100 MB/s beside a log, on a clock of its own.
type disk struct {
	pacer  Pacer
	stream *Stream
	now    time.Time
}

func newDisk() *disk {
	d := &disk{now: time.Now()}
	d.stream = d.pacer.Stream(Fixed(100e6))
	return d
}

// second returns the megabytes that the stream gets in a second in which each sync takes so long, or there is none.
func (d *disk) second(sync time.Duration) (megabytes float64) {
	for end := d.now.Add(time.Second); d.now.Before(end); megabytes += 0.1 {
		d.now = d.now.Add(max(d.stream.reserve(d.now, 100e3), 0))
		if sync > 0 {
			d.pacer.NoteSync(d.now, sync)
		}
	}
	return megabytes
}

func (d *disk) expect(t *testing.T, what string, sync time.Duration, least, most float64) {
	t.Helper()
	d.second(sync)
	if got := d.second(sync); got < least || got > most {
		t.Errorf("%s, the stream got %.1f MB/s, want %v to %v", what, got, least, most)
	}
}

func TestAStreamGivesWayToTheLogButNeverStops(t *testing.T) {
	d := newDisk()
	d.expect(t, "with quick syncs", time.Millisecond, 99, 101)
	d.expect(t, "with syncs that no client notices", 3*time.Millisecond, 99, 101)
	d.expect(t, "with slower syncs", 8*time.Millisecond, 20, 30)
	d.expect(t, "with very slow syncs", 200*time.Millisecond, 12, 13)
	d.expect(t, "once the log is idle", 0, 99, 101)
}

func TestADiskThatIsAlwaysSlowIsNotHeldBack(t *testing.T) {
	d := newDisk()
	d.expect(t, "at the disk's usual speed", 20*time.Millisecond, 99, 101)
	d.expect(t, "at a fifth of it", 100*time.Millisecond, 12, 20)
}

func TestAStreamThatRestedDoesNotBurst(t *testing.T) {
	d := newDisk()
	d.second(0)
	d.now = d.now.Add(time.Minute)
	if got := d.second(0); got > 103 {
		t.Errorf("it got %.1f MB/s", got)
	}
}
