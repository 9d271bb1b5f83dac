package importer

import (
	"errors"
	"testing"
)

func TestAReplicaThatIsCutOffIsNotImported(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	cut := s.startLink()
	s.Source.InitAddress = []string{s.startReplica("6381", "6390").Options().Addr}
	cut.Store(true)
	s.run(s.redis, "SET wallet 2")
	if result, err := Run(t.Context(), s.Options); !errors.Is(err, errUnsynced) {
		t.Errorf("got %+v and %v", result, err)
	}
}

func TestAReplicaIsNotFollowed(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	s.Source.InitAddress = []string{s.startReplica("6381", "6380").Options().Addr}
	s.follow().expectRefusal("the address that your clients write to")
}

func TestAReplicaHidesNoEvictionOfItsMaster(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	s.Source.InitAddress = []string{s.startReplica("6381", "6380").Options().Addr}
	s.Progress = func(more, _ int64) {
		if more > 0 {
			s.evictAll()
		}
	}
	if _, err := Run(t.Context(), s.Options); !errors.Is(err, errSourceChanged) {
		t.Errorf("after an eviction: %v", err)
	}
	s.run(s.redis, "CONFIG SET maxmemory 1gb maxmemory-policy allkeys-lru")
	if _, err := Run(t.Context(), s.Options); !errors.Is(err, errMayEvict) {
		t.Errorf("under a policy that evicts: %v", err)
	}
}
