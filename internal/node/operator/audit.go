package operator

import (
	"cmp"
	"log/slog"
	"net"
	"slices"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// unaudited are the requests that would flood the log: mere questions, and the steps of an action whose start is logged.
// Every other request is logged, so a new one cannot be forgotten.
var unaudited = []Action{
	ActPosition, ActChanges, ActOldest, ActHeads, ActManagers, ActFunctions, ActInspect, ActRecall, ActCheckTag,
	ActRelease, ActArchived, ActBackedUp, ActFill, ActInstall, ActFillTag, ActStandBy, ActReport, ActKeepListings, ActDeliver, ActDeliverFrom, ActSettle,
}

// auditNames has the operator's word for a request, where that is another than the wire's.
var auditNames = map[Action]string{
	ActSnapshot:  "backup",
	ActHold:      "cut",
	ActSeed:      "restore-chain",
	ActStartOver: "restore-chain",
	ActSealTag:   "restore-tag",
	ActStageTag:  "restore-tag",
	ActSeal:      "restore",
	ActDigest:    "verify",
}

// audit logs who asked. A scrub is the cluster's own doing.
func audit(logger *slog.Logger, conn net.Conn, r Request) {
	scrub := r.Action == ActDigest && r.Scrub && transport.Holds(transport.Server, conn)
	if scrub || slices.Contains(unaudited, r.Action) || r.Action == ActStageTag && !r.Last {
		return
	}
	logger.Info("admin action", "action", cmp.Or(auditNames[r.Action], string(r.Action)), "by", transport.CallerOf(conn), "chain", r.Chain)
}
