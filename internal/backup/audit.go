package backup

import (
	"log/slog"
	"net"

	"github.com/tallow-arcade/picket/internal/transport"
)

// audited names the requests that begin an operator's action. The steps that follow them, and mere questions, would flood the log.
var audited = map[action]string{
	actSnapshot:   "backup",
	actHold:       "cut",
	actSeed:       "restore-chain",
	actStartOver:  "restore-chain",
	actRestoreTag: "restore-tag",
	actSealTag:    "restore-tag",
	actUnseal:     "unseal",
	actErase:      "erase",
	actAcceptTime: "accept-time",
	actSeal:       "restore",
	actDigest:     "verify",
	actDisown:     "disown",
	actKeep:       "keep",
	actPurge:      "purge",
}

// audit logs who asked. A scrub is the cluster's own doing.
func audit(logger *slog.Logger, conn net.Conn, r request) {
	name := audited[r.Action]
	if r.Action == actStageTag && r.Last {
		name = audited[actSealTag]
	}
	scrub := r.Action == actDigest && r.Scrub && transport.Holds(transport.Server, conn)
	if name != "" && !scrub {
		logger.Info("admin action", "action", name, "by", transport.CallerOf(conn), "chain", r.Chain)
	}
}
