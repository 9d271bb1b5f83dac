package control

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A stream's first report is whole, and each later one has only the replicas that differ from the one before. A stream
// is in order and ends at the first loss, so the hub always puts together the very report that the node took (M2).

// encodedReport is a view.NodeReport as JSON, in pieces that can be compared. It is never changed once built.
type encodedReport struct {
	node     []byte           // all but the replicas
	replicas []encodedReplica // sorted by chain
}

type encodedReplica struct {
	chain view.ChainID
	json  []byte
}

func encodeReport(report view.NodeReport) *encodedReport {
	encoded := &encodedReport{node: encodeNode(&report), replicas: make([]encodedReplica, len(report.Replicas))}
	for i := range report.Replicas {
		encoded.replicas[i] = encodedReplica{report.Replicas[i].Chain, encodeJSON(&report.Replicas[i])}
	}
	slices.SortFunc(encoded.replicas, func(a, b encodedReplica) int { return cmp.Compare(a.chain, b.chain) })
	return encoded
}

func encodeNode(report *view.NodeReport) []byte {
	return encodeJSON(struct {
		*view.NodeReport
		Replicas struct{} `json:"replicas,omitzero"` // hides the report's own
	}{NodeReport: report})
}

// replica returns nil if the report has none of the chain.
func (r *encodedReport) replica(chain view.ChainID) []byte {
	i, found := slices.BinarySearchFunc(r.replicas, chain, func(e encodedReplica, chain view.ChainID) int { return cmp.Compare(e.chain, chain) })
	if !found {
		return nil
	}
	return r.replicas[i].json
}

// tell puts in a message what the report has that one before it lacked. That is all of it if before is nil.
func (r *encodedReport) tell(message *fromNode, before *encodedReport) {
	var changed [][]byte
	for _, replica := range r.replicas {
		if before == nil || !bytes.Equal(replica.json, before.replica(replica.chain)) {
			changed = append(changed, replica.json)
		}
	}
	if before != nil {
		message.Partial = true
		for _, replica := range before.replicas {
			if r.replica(replica.chain) == nil {
				message.Dropped = append(message.Dropped, replica.chain)
			}
		}
	}
	message.Report = slices.Concat(bytes.TrimSuffix(r.node, []byte("}")), []byte(`,"replicas":[`), bytes.Join(changed, []byte(",")), []byte("]}"))
}

func (r *encodedReport) equal(o *encodedReport) bool {
	return r == o || o != nil && bytes.Equal(r.node, o.node) &&
		slices.EqualFunc(r.replicas, o.replicas, func(a, b encodedReplica) bool { return bytes.Equal(a.json, b.json) })
}

// decodeReport returns the whole of a message's report, given the one before it on the stream.
// If no replica has changed, the two share their Replicas, and by that the planner knows.
func decodeReport(message *fromNode, before *view.NodeReport) (*view.NodeReport, error) {
	report := new(view.NodeReport)
	if err := json.Unmarshal(message.Report, report); err != nil || !message.Partial {
		return report, err
	}
	if before == nil {
		return nil, errors.New("its first report is partial")
	}
	changed := report.Replicas
	if len(changed)+len(message.Dropped) == 0 {
		report.Replicas = before.Replicas
		return report, nil
	}
	report.Replicas = make([]view.Report, 0, len(before.Replicas))
	for _, was := range before.Replicas {
		_, outdated := slices.BinarySearch(message.Dropped, was.Chain)
		for ; len(changed) > 0 && changed[0].Chain <= was.Chain; changed = changed[1:] {
			report.Replicas = append(report.Replicas, changed[0])
			outdated = outdated || changed[0].Chain == was.Chain
		}
		if !outdated {
			report.Replicas = append(report.Replicas, was)
		}
	}
	report.Replicas = append(report.Replicas, changed...)
	return report, nil
}
