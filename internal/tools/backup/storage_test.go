package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func listingOf(keys ...string) []byte {
	listing := []byte("<ListBucketResult>")
	for _, key := range keys {
		listing = fmt.Appendf(listing, "<Contents><Key>%s</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>", key)
	}
	return append(listing, "</ListBucketResult>"...)
}

func breakHalfway(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	w.Write(body[:len(body)/2])
	w.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

func TestAnAnswerThatBreaksHalfwayIsAskedForAgain(t *testing.T) {
	for _, knowsRanges := range []bool{true, false} {
		var asked atomic.Int32
		s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
			body := withSum([]byte(`{"next_round":7`))
			if r.URL.Query().Has("list-type") {
				body = listingOf("monday/recent/7")
			}
			if asked.Add(1)%2 == 1 {
				breakHalfway(w, body)
			} else if !knowsRanges {
				r.Header.Del("Range")
			}
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
		})
		var cut Cut
		if err := s.getJSON(t.Context(), cutName(1), &cut); err != nil || cut.NextRound != 7 {
			t.Errorf("the cut is %v: %v", cut, err)
		}
		asked.Store(0)
		if rounds, err := s.rounds(t.Context()); err != nil || len(rounds) != 1 {
			t.Errorf("the rounds are %v: %v", rounds, err)
		}
	}
}

//ci:cores 1
func TestADownloadOutlastsManyBrokenAnswers(t *testing.T) {
	var asked atomic.Int32
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		body := withSum([]byte(`{"next_round":7`))
		if asked.Add(1) <= 9 {
			breakHalfway(w, body)
		}
		w.Write(body)
	})
	var cut Cut
	if err := s.getJSON(t.Context(), cutName(1), &cut); err != nil || cut.NextRound != 7 {
		t.Errorf("the cut is %v: %v", cut, err)
	}
}

func TestAFailingStorageIsNoReasonToGiveUpCuts(t *testing.T) {
	defer func(usual time.Duration) { brokenPatience = usual }(brokenPatience)
	brokenPatience = 2 * time.Second
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, manifestName):
			w.Write(withSum([]byte(`{"version":3,"settings":{"chains":1},"chains":[{}]`)))
		case r.URL.Query().Has("list-type"):
			w.Write(listingOf(r.URL.Query().Get("prefix") + "1.json"))
		default:
			breakHalfway(w, []byte("{}"))
		}
	})
	_, err := openSource(t.Context(), Options{}, s.location)
	if err == nil || strings.Contains(err.Error(), "--to") || !strings.Contains(err.Error(), "run this again") {
		t.Errorf("it ends with %v", err)
	}
}

func TestNoBackupEndsWellBesideFilesThatItCannotDelete(t *testing.T) {
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusForbidden)
		} else if r.URL.Query().Has("list-type") {
			w.Write(listingOf("monday/chain-00000.snapshot", "monday/unfinished"))
		}
	})
	f := newFollower(new(cluster), s)
	if err := f.begin(t.Context()); err == nil || !strings.Contains(err.Error(), "nothing can be deleted") {
		t.Errorf("beside a snapshot that it cannot use: %v", err)
	}
	f.earlier[0] = snapshotNote{}
	if err := f.writeNote(t.Context(), 0, new(followed)); err == nil || !strings.Contains(err.Error(), "nothing can be deleted") {
		t.Errorf("after it has copied a chain again: %v", err)
	}
	clustertest.Must(t, f.writeNote(t.Context(), 1, new(followed)))
}

func TestPruningGivesWayToTheNextCut(t *testing.T) {
	var rounds []string
	for number := range int64(100) {
		rounds = append(rounds, "monday/"+roundName(number))
	}
	var deleted atomic.Int32
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			deleted.Add(1)
			time.Sleep(50 * time.Millisecond)
		} else if r.URL.Query().Has("list-type") {
			w.Write(listingOf(rounds...))
		}
	})
	r := archiver{Archiving: Archiving{Every: time.Second}, follower: newFollower(nil, s), tailer: &tailer{storage: s}, covered: int64(len(rounds))}
	r.prune(t.Context())
	if n := int(deleted.Load()); n == 0 || n == len(rounds) {
		t.Errorf("it deleted %d of %d rounds before the next cut", n, len(rounds))
	}
}

func TestACheckReadsTheFilesOfEarlierCuts(t *testing.T) {
	ctx, h := t.Context(), handMade{t, [2]*kv.Memory{kv.NewMemory(), kv.NewMemory()}}
	h.run("SET {a}coins 1", "SET {b}coins 1")
	var renewed File
	dir := h.backUp(func(m *Manifest) { renewed = m.Chains[0].File })
	first := filepath.Join(dir, snapshotName(0, renewed))
	renewed.Try++
	s, err := openStorage(ctx, dir, false)
	clustertest.Must(t, err)
	defer s.Close()
	clustertest.Must(t, errors.Join(os.Link(first, filepath.Join(dir, snapshotName(0, renewed))),
		s.putJSON(ctx, cutName(1), Cut{At: time.UnixMilli(3000), Snapshots: map[view.ChainID]File{0: renewed}})))
	_, err = Check(ctx, Options{}, dir)
	clustertest.Must(t, err)

	clustertest.Must(t, os.Remove(first))
	if _, err := Check(ctx, Options{}, dir); err == nil || !strings.Contains(err.Error(), "only earlier ones need") {
		t.Errorf("with the first snapshot gone: %v", err)
	}
	_, err = Check(ctx, Options{To: time.UnixMilli(3000)}, dir)
	clustertest.Must(t, err)
}
