package manager

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func (m *manager) controlAPI() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(control.SessionPath, transport.Only(transport.Server, m.hub))
	mux.Handle(control.PulsePath, transport.Only(transport.Server, control.AnswerPulses(m.stance)))
	mux.Handle(control.NotesPath, transport.Only(transport.Server, control.Handle(m.holdNote)))
	mux.Handle(control.BriefingPath, transport.Only(transport.Server, control.Handle(m.brief)))
	mux.Handle(control.StatusPath, control.Handle(m.status))
	mux.Handle(control.TopPath, control.Handle(m.busiest))
	mux.Handle(control.InitPath, command(m, m.initialize))
	mux.Handle(control.LostPath, control.HandleAction(m.Logger, m.declareLost))
	mux.Handle(control.MovedPath, command(m, confirmMoves))
	mux.Handle(control.DrainPath, command(m, drain))
	mux.Handle(control.ReplacePath, command(m, m.replace))
	mux.Handle(control.RebuildPath, command(m, m.rebuild))
	mux.Handle(control.UpgradePath, control.HandleAction(m.Logger, m.upgrade))
	mux.Handle(control.SettingsPath, commandAfterRestore(m, configure))
	mux.Handle(control.SplitPath, commandAfterRestore(m, split))
	mux.Handle(control.ForgetPath, command(m, m.forget))
	return control.ForCluster(m.cluster, mux)
}

// holdNote is this manager as an acceptor (M3).
func (m *manager) holdNote(_ context.Context, request control.NoteRequest) (reply control.NoteReply, err error) {
	if err := control.CheckFormat("manager "+request.Manager, request.Knows, m.machine.state().Plan.Settings.RequiredFormat); err != nil {
		return reply, err
	}
	reply.Formats, reply.Process, reply.Uprooted = m.folder.formats(), m.hub.Process(), m.folder.uprooted.Load()
	if m.noteReplicator.atFloor() {
		reply.Nodes = m.hub.Connected()
	}
	if reply.Astray = m.ready() != nil; !reply.Astray {
		_, leader := m.raft.Load().LeaderWithID()
		reply.Astray = leader == ""
	}
	reply.Note, err = m.noteReplicator.hold(request)
	return reply, err
}

// command serves an admin call that the leader answers with one decision.
func command[Request any](m *manager, choose func(Request, *state, sight) (decision, error)) http.Handler {
	return control.HandleAction(m.Logger, func(ctx context.Context, request Request) (struct{}, error) {
		return struct{}{}, m.obey(ctx, func(s *state, v sight) (decision, error) { return choose(request, s, v) })
	})
}

func (m *manager) obey(ctx context.Context, choose func(*state, sight) (decision, error)) error {
	if err := m.waiting(); err != nil {
		return err
	}
	if err := m.majority.confirm(ctx); err != nil {
		return err
	}
	if err := m.decide(ctx, choose); err != nil {
		return err
	}
	// Followers learn of a commit with the next entry, and the operator's next step
	// may count on their knowing. The decision stands even if this one fails.
	await(ctx, m.raft.Load().Barrier(0))
	return nil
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
		if settings.Chains == existing.ChainsAtInit() { // Chains also split by themselves, and a script that runs init at each start must go on working.
			settings.Chains = existing.Chains
		}
		if settings.Flags() != existing.Flags() {
			return decision{}, control.Errorf(control.Invalid, "the cluster exists already, with %s; nothing was changed; see `picket settings`", existing.Flags())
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
	settings.Format, settings.RequiredFormat = format.Known.Newest, format.Known.Newest
	d, err := planned(plan.Init(s.Plan, settings))
	d.Group, d.Witnesses = settings.Cluster, m.chooseWitnesses(s, v)
	return d, err
}

func randomID() string {
	var id [8]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// declareLost is heeded by every manager, leading or not: they may need the word in order to commit it (M3).
func (m *manager) declareLost(ctx context.Context, request control.LostRequest) (struct{}, error) {
	for _, name := range request.Nodes {
		if m.hub.Locate(name) == "" {
			m.noteReplicator.excuse(name)
		}
	}
	return struct{}{}, m.obey(ctx, func(s *state, v sight) (decision, error) {
		return planned(plan.MarkLost(s.Plan, v.seen, request.Nodes, v.now))
	})
}

func confirmMoves(request control.MovedRequest, s *state, _ sight) (decision, error) {
	return planned(plan.ConfirmMoves(s.Plan, request.Nodes))
}

func drain(request control.DrainRequest, s *state, _ sight) (decision, error) {
	return planned(plan.Drain(s.Plan, request.Node, !request.Undo))
}

// errRestoring keeps a move from waiting for a restore that would in turn wait for it.
var errRestoring = control.Errorf(control.Invalid, "chains cannot split or merge while one is being restored; let `picket restore` finish, or run it again")

// commandAfterRestore is command for a call that may get errRestoring. It first gives the nodes time to report that a restore has just ended.
func commandAfterRestore[Request any](m *manager, choose func(Request, *state, sight) (decision, error)) http.Handler {
	const reportsWithin, lookEvery = 1200 * time.Millisecond, 50 * time.Millisecond // The caller waits two seconds for an answer.
	return control.HandleAction(m.Logger, func(ctx context.Context, request Request) (struct{}, error) {
		for due := time.Now().Add(reportsWithin); ; {
			err := m.obey(ctx, func(s *state, v sight) (decision, error) { return choose(request, s, v) })
			if err != errRestoring || time.Now().After(due) || !wait.Sleep(ctx, lookEvery) {
				return struct{}{}, err
			}
		}
	})
}

func (v sight) restoring(s *state) bool {
	for name, heard := range v.heard {
		if v.seen.Reaches(s.Plan, name, v.now) && slices.ContainsFunc(heard.Report.Replicas, func(r view.Report) bool { return r.Restoring }) {
			return true
		}
	}
	return false
}

func configure(request control.SettingsRequest, s *state, v sight) (decision, error) {
	settings, err := request.Apply(s.Plan.Settings)
	if err != nil {
		return decision{}, err
	}
	if n := settings.Chains; n != s.Plan.Settings.Chains && n != len(s.Plan.Layout()) && v.restoring(s) {
		return decision{}, errRestoring
	}
	return planned(plan.Configure(s.Plan, settings))
}

func split(request control.SplitRequest, s *state, v sight) (decision, error) {
	if v.restoring(s) {
		return decision{}, errRestoring
	}
	return planned(plan.Split(s.Plan, request.Chain, request.At))
}

// forget waits for the node to be replaced wherever it has a part, which follows by itself once it is lost (M8).
func (m *manager) forget(request control.ForgetRequest, s *state, v sight) (decision, error) {
	changes, err := plan.Forget(s.Plan, v.seen, request.Node, v.now)
	switch {
	case errors.Is(err, plan.ErrStillNamed):
		return decision{}, err
	case len(changes) > 0 && (slices.Contains(s.Witnesses, request.Node) || m.noteReplicator.writesTo(request.Node)):
		return decision{}, control.Errorf(control.Unavailable, "node %s is still a witness for the managers", request.Node)
	}
	return planned(changes, err)
}

// replace moves a name to a new address. Raft and M3 see no more than a manager
// that comes back with an empty disk.
func (m *manager) replace(request control.ReplaceRequest, s *state, _ sight) (decision, error) {
	name := request.Manager
	if _, _, err := net.SplitHostPort(request.Addr); err != nil {
		return decision{}, control.Errorf(control.Invalid, "%q is not a HOST:PORT", request.Addr)
	}
	switch {
	case m.Peers[name] == "":
		return decision{}, control.Errorf(control.Invalid, "the managers are %s; none is named %q", strings.Join(m.roster.names, ", "), name)
	case m.roster.addr(name) == request.Addr:
		return decision{}, nil
	case name == m.Name || m.noteReplicator.answering(name):
		// It may have stopped a moment ago, so the caller asks again for a while.
		return decision{}, control.Errorf(control.Unavailable, "%s still runs at %s; stop it for good first", name, m.roster.addr(name))
	}
	for _, other := range m.roster.names {
		if m.roster.addr(other) == request.Addr {
			return decision{}, control.Errorf(control.Invalid, "%s is the address of %s", request.Addr, other)
		}
	}
	moved := map[string]string{}
	maps.Copy(moved, s.Moved)
	moved[name] = request.Addr
	return decision{Moved: moved}, nil
}

func (m *manager) rebuild(request control.RebuildRequest, s *state, v sight) (decision, error) {
	if s.Group == s.Plan.Settings.Cluster+"-"+request.ID {
		return decision{}, nil
	}
	if s.Plan.Initialized() {
		return decision{}, control.Errorf(control.Invalid, "these managers know cluster %s, so there is nothing to rebuild", s.Plan.Settings.Cluster)
	}
	var summaries []*view.MapSummary
	for _, heard := range v.heard {
		if heard.MapSummary != nil {
			summaries = append(summaries, heard.MapSummary)
		}
	}
	changes, err := plan.Rebuild(s.Plan, v.seen, summaries, request.Lost, request.AcceptLoss, v.now)
	if errors.Is(err, plan.ErrNodesMissing) {
		return decision{}, err
	}
	d, err := planned(changes, err)
	if err != nil {
		return d, err
	}
	// A new group, so that no old manager is let in, and no witness's old note counts.
	d.Group, d.Witnesses = summaries[0].Settings.Cluster+"-"+request.ID, m.chooseWitnesses(s, v)
	return d, nil
}
