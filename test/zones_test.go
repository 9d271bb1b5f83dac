package test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

func TestReadsStayInTheirZone(t *testing.T) {
	t.Parallel()
	const zone, reads = "zone2", 1000
	c := clustertest.Start(t, cluster.Config{Nodes: 6, Zones: 3})
	ctx, seed := clustertest.Context(t), c.NodeAddrs()[0]
	for name, read := range map[string]func(*testing.T){
		"valkey-glide": func(t *testing.T) {
			host, port, _ := net.SplitHostPort(seed)
			run(t, "node", "clients/zone.js", host, port, zone, strconv.Itoa(reads))
		},
		"rueidis": func(t *testing.T) {
			store, err := rueidis.NewClient(rueidis.ClientOption{
				InitAddress: []string{seed}, EnableReplicaAZInfo: true,
				SendToReplicas:   func(cmd rueidis.Completed) bool { return cmd.IsReadOnly() },
				ReadNodeSelector: rueidis.AZAffinityReplicasAndPrimaryNodeSelector(zone),
			})
			must(t, err)
			defer store.Close()
			for i := range reads {
				if err := store.Do(ctx, store.B().Get().Key(fmt.Sprint("key-", i)).Build()).Error(); !rueidis.IsRedisNil(err) {
					t.Fatal(err)
				}
			}
		},
		"the Go client": func(t *testing.T) {
			store, err := client.Dial(ctx, []string{seed}, client.Options{Zone: zone})
			must(t, err)
			defer store.Close()
			for i := range reads {
				if _, err := store.Get(ctx, fmt.Sprint("key-", i)); !errors.Is(err, client.ErrNotFound) {
					t.Fatal(err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			before := countReads(t, c, zone)
			read(t)
			after := countReads(t, c, zone)
			if all := after.all - before.all; all < reads || after.within-before.within < all*95/100 {
				t.Errorf("the zone's nodes served %d reads of %d themselves", after.within-before.within, all)
			}
		})
	}
}

// countReads leaves out of a zone's reads those that its nodes have forwarded.
func countReads(t *testing.T, c *cluster.Cluster, zone string) (reads struct{ within, all int }) {
	for _, node := range c.Nodes() {
		conn := redis.NewClient(&redis.Options{Addr: node.Addr})
		defer conn.Close()
		info, err := conn.InfoMap(clustertest.Context(t)).Result()
		must(t, err)
		got, _ := strconv.Atoi(info["Picket"]["picket_reads"])
		forwarded, _ := strconv.Atoi(info["Picket"]["picket_forwarded"])
		reads.all += got
		if slices.Contains(node.Argv, zone) {
			reads.within += got - forwarded
		}
	}
	return reads
}
