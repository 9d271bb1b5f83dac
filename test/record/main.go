// Record sends load to a cluster, records every request and reply, and checks the record. See README.md.
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

var (
	portList    = flag.String("ports", "", "the nodes' first ports")
	chains      = flag.Int("chains", 8, "how many the cluster starts with")
	seconds     = flag.Int("seconds", 60, "the longest that load runs; SIGUSR1 ends it sooner")
	rate        = flag.Int("rate", 1500, "requests a second")
	colds       = flag.Int("cold", 3000, "tags that are seldom used")
	unloaded    = flag.Int("unloaded", 0, "more such tags, which start empty")
	coldMore    = flag.Int("cold-more", 0, "percent of requests that go to them besides")
	hotReads    = flag.Int("hot-readers", 0, "connections to each node that only read the hot key, in pipelines; a sixteenth is recorded")
	ballast     = flag.Int("ballast", 0, "keys that are only there to make a restart slow")
	wide        = flag.Int("wide", 0, "percent of transfers that have so many words that they run beside the replica")
	bigConns    = flag.Int("big-workers", 2, "connections that work on large keys")
	useTLS      = flag.Bool("tls", false, "trust the CA in the file that $CA names")
	tlsConfig   = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	coldSize    = flag.Int("cold-size", 300, "bytes in a cold tag's value")
	bigPause    = flag.Int("big-pause", 1500, "ms between requests on large keys")
	retained    = flag.Int("retention", 86400, "check: the cluster's request-retention, in seconds")
	rest        = flag.Int("rest", 4, "seconds between the load and the last reads, in which transfers must end")
	old         = flag.Bool("old", false, "the cluster starts on the release before")
	mayFill     = flag.Bool("full", false, "check: disks are small, so they may be full, and the second reading of the feed may get FELLOFF")
	tamper      = flag.String("tamper", "", "check: plant this fault of plant.go in the record first")
	wrongClocks = flag.Bool("wrong-clocks", false, "check: some nodes had a wrong time of day")
	users       = flag.Bool("users", false, "log in, and send some requests as a tenant and as a read-only user")
	libraries   = flag.Bool("libraries", true, "also send requests through go-redis, rueidis and Picket's Go client")
	ports       []int
	ids         atomic.Int64
	stop        atomic.Bool
	stopFeed    atomic.Bool
	out         = make(chan *Op, 1<<16)
	noise       string
)

const hots, warms, erasables, traders, bigs, mediums, statics = 2, 48, 12, 10, 3, 5, 1500

func main() {
	if len(os.Args) < 3 || !slices.Contains(W{"gen", "repeat", "check"}, os.Args[1]) {
		must(errors.New("usage: record gen|repeat|check FILE [flags]"))
	}
	flag.CommandLine.Parse(os.Args[3:])
	dir := filepath.Dir(os.Args[2])
	if os.Args[1] == "check" {
		ops := readRecord(os.Args[2])
		repeats, _ := filepath.Glob(filepath.Join(dir, "repeats-*.gob"))
		for _, path := range repeats {
			ops = append(ops, readRecord(path)...)
		}
		os.Exit(min(len(check(ops, dir)), 1))
	}
	for _, p := range strings.Split(*portList, ",") {
		ports = append(ports, int(atoi(p)))
	}
	ca, _ := os.ReadFile(os.Getenv("CA"))
	tlsConfig.RootCAs.AppendCertsFromPEM(ca)
	b := make([]byte, 2<<20)
	for i := range b {
		b[i] = byte('0' + rand.N(64))
	}
	noise = string(b)
	f, err := os.Create(os.Args[2])
	must(err)
	w, done := bufio.NewWriterSize(f, 1<<20), make(chan bool)
	go func() {
		e := gob.NewEncoder(w)
		for op := range out {
			must(e.Encode(op))
		}
		must(w.Flush())
		close(done)
	}()
	if os.Args[1] == "repeat" {
		repeatAfterRestore(readRecord(filepath.Join(dir, "record.gob")))
	} else {
		generate()
	}
	close(out)
	<-done
}

// must ends the program with no verdict.
func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
}

func readRecord(path string) (ops []*Op) {
	f, err := os.Open(path)
	must(err)
	defer f.Close()
	for d := gob.NewDecoder(bufio.NewReaderSize(f, 1<<20)); ; {
		o := new(Op)
		err := d.Decode(o)
		if err == io.EOF && len(ops) > 0 {
			return ops
		}
		must(err)
		ops = append(ops, o)
	}
}

// record keeps a copy of the op, with digests in place of its large values.
func record(op *Op) {
	rec := *op
	rec.Cmds = nil
	for _, w := range op.Cmds {
		w = slices.Clone(w)
		for i := range w {
			w[i] = short(w[i])
		}
		rec.Cmds = append(rec.Cmds, w)
	}
	out <- &rec
}
