package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFastSyncsCureASlowDiskSoon(t *testing.T) {
	const lease, fast, slow = time.Second, time.Millisecond, 500 * time.Millisecond
	var watch diskWatch
	var at time.Duration
	for _, spell := range []struct {
		name            string
		length, syncLag time.Duration
		working, isSlow bool
	}{
		{"a hiccup", lease, slow, true, false},
		{"slow syncs", 3 * lease, slow, true, true},
		{"nothing to sync", 20 * lease, slow, false, true},
		{"fast syncs", 4 * lease, fast, true, false},
		{"slow syncs again", 4 * lease, slow, true, true},
		{"nothing to sync for long", 100 * lease, slow, false, false},
	} {
		var isSlow bool
		for end := at + spell.length; at < end; at += lease / 8 {
			isSlow = watch.sample(at, spell.working, spell.syncLag, lease)
		}
		if isSlow != spell.isSlow {
			t.Errorf("after %s: slow is %t", spell.name, isSlow)
		}
	}
}

func TestConnectionsAreCutOnceForEachTimeThatTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, cuts := time.Now(), make(chan time.Duration, 100)
		stall := func() time.Duration { return time.Since(began) % (2 * deadDiskAfter) }
		go cutAtDeadDisk(t.Context(), stall, func() { cuts <- stall() })
		time.Sleep(4 * deadDiskAfter)
		if len(cuts) != 2 || <-cuts != deadDiskAfter {
			t.Errorf("there were %d cuts", len(cuts))
		}
	})
}

func TestConnectionsAreCutAgainWhileTheDiskStillHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, cuts := time.Now(), make(chan bool, 100)
		go cutAtDeadDisk(t.Context(), func() time.Duration { return time.Since(began) }, func() { cuts <- true })
		time.Sleep(3*deadDiskAfter + deadDiskAfter/2)
		if len(cuts) != 3 {
			t.Errorf("there were %d cuts", len(cuts))
		}
	})
}
