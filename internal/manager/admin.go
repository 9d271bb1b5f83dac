package manager

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/plan"
	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

func (m *manager) controlAPI() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(control.SessionPath, transport.Only(transport.Server, m.hub))
	mux.Handle(control.NotesPath, transport.Only(transport.Server, control.Handle(m.notary.hold)))
	mux.Handle(control.StatusPath, control.Handle(m.status))
	mux.Handle(control.InitPath, command(m, m.initialize))
	mux.Handle(control.LostPath, command(m, markLost))
	mux.Handle(control.DrainPath, command(m, drain))
	return mux
}

// command serves an admin call that the leader answers with one decision.
func command[Request any](m *manager, choose func(Request, *state, sight) (decision, error)) http.Handler {
	return control.Handle(func(ctx context.Context, request Request) (struct{}, error) {
		if err := m.majority.confirm(ctx); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, m.decide(ctx, func(s *state, v sight) (decision, error) { return choose(request, s, v) })
	})
}

// planned turns the planner's answer to an operator into a decision.
func planned(changes []plan.Change, err error) (decision, error) {
	if err != nil {
		return decision{}, control.Errorf(control.Invalid, "%v", err)
	}
	return decision{Changes: changes}, nil
}

func (m *manager) initialize(request control.InitRequest, s *state, v sight) (decision, error) {
	settings := request.Settings
	if err := request.Check(); err != nil {
		return decision{}, err
	}
	if existing := s.Plan.Settings; s.Plan.Initialized() {
		if settings.Cluster, settings.Created = existing.Cluster, existing.Created; settings != existing {
			return decision{}, control.Errorf(control.Invalid, "the cluster exists already, with %s; nothing was changed", describe(existing))
		}
		return decision{}, nil
	}
	reporting := 0
	for name := range s.Plan.Nodes {
		if !v.seen.Reaches(s.Plan, name, v.now) {
			continue
		}
		if cluster := v.heard[name].Report.Cluster; cluster != "" {
			return decision{}, control.Errorf(control.Invalid, "node %s holds data of cluster %s; nothing was changed; "+
				"if that cluster's managers lost their disks, run `picket manager rebuild`; otherwise give the node an empty --dir", name, cluster)
		}
		reporting++
	}
	if reporting < request.Nodes {
		return decision{}, control.Errorf(control.Unavailable, "%d of %d nodes have reported", reporting, request.Nodes)
	}
	settings.Cluster, settings.Created = randomID(), time.Now().UTC()
	d, err := planned(plan.Init(s.Plan, settings))
	d.Group, d.Witnesses = settings.Cluster, m.chooseWitnesses(s, v)
	return d, err
}

func describe(s view.Settings) string {
	shortChainWrites := "majority"
	if s.ShortChainWrites {
		shortChainWrites = "always"
	}
	return fmt.Sprintf("--chains %d --replicas %d --min-replicas %d --short-chain-writes %s --lease %v --request-retention %v",
		s.Chains, s.Replicas, s.MinReplicas, shortChainWrites, s.Lease, s.RequestRetention)
}

func randomID() string {
	var id [8]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

func markLost(request control.NodeRequest, s *state, v sight) (decision, error) {
	return planned(plan.MarkLost(s.Plan, v.seen, request.Node, v.now))
}

func drain(request control.NodeRequest, s *state, _ sight) (decision, error) {
	return planned(plan.Drain(s.Plan, request.Node, !request.Undo))
}
