package backup

import (
	"cmp"
	"log/slog"
	"net"
	"slices"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// unaudited are the requests that would flood the log: mere questions, and the steps of an action whose start is logged.
// Every other request is logged, so a new one cannot be forgotten.
var unaudited = []action{
	actPosition, actChanges, actOldest, actHeads, actManagers, actFunctions, actInspect, actRecall, actCheckTag,
	actRelease, actArchived, actFill, actInstall, actFillTag, actStandBy, actReport, actKeepListings, actDeliver, actDeliverFrom, actSettle,
}

// auditNames has the operator's word for a request, where that is another than the wire's.
var auditNames = map[action]string{
	actSnapshot:  "backup",
	actHold:      "cut",
	actSeed:      "restore-chain",
	actStartOver: "restore-chain",
	actSealTag:   "restore-tag",
	actStageTag:  "restore-tag",
	actSeal:      "restore",
	actDigest:    "verify",
}

// audit logs who asked. A scrub is the cluster's own doing.
func audit(logger *slog.Logger, conn net.Conn, r request) {
	scrub := r.Action == actDigest && r.Scrub && transport.Holds(transport.Server, conn)
	if scrub || slices.Contains(unaudited, r.Action) || r.Action == actStageTag && !r.Last {
		return
	}
	logger.Info("admin action", "action", cmp.Or(auditNames[r.Action], string(r.Action)), "by", transport.CallerOf(conn), "chain", r.Chain)
}
