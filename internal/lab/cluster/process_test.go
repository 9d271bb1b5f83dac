package cluster

import (
	"path/filepath"
	"testing"
	"time"
)

func TestAPauseAndAFreezeDoNotEndEachOther(t *testing.T) {
	p := &Process{Name: "sleeper", Dir: filepath.Join(t.TempDir(), "sleeper"), Argv: []string{"sleep", "600"}}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	for _, order := range [][2]func(){{p.Thaw, p.Resume}, {p.Resume, p.Thaw}} {
		p.Freeze()
		for p.Pause(); p.mayRun(); {
			time.Sleep(time.Millisecond)
		}
		order[0]()
		if p.mayRun() {
			t.Fatal("it runs while one of the two holds it")
		}
		order[1]()
		for giveUp := time.Now().Add(time.Minute); !p.mayRun(); time.Sleep(time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatal("it stays stopped")
			}
		}
	}
}
