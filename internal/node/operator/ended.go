package operator

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Only the list of a restore's last run counts. An earlier run may have ended a transfer unpaid, whose outcome has turned up
// since. So a sealed chain notes each transfer that it ends with no outcome, until it opens, and every run lists those.

// endedKey has a field for each serial.
var endedKey = []byte{kv.SpaceChain, 'w', 'e'}

func (s *step) settle(state kv.Reader, turn kv.Turn) (kv.Batch, error) {
	effects, err := command.SettleRestored(state, turn, s.Transfer, s.rows)
	if err == nil && len(effects) > 0 && len(s.rows) == 0 {
		effects.Add(kv.Op{Kind: kv.Put, Key: endedKey, Field: binary.BigEndian.AppendUint64(nil, uint64(s.Transfer)), Value: []byte{1}})
	}
	return effects, err
}

func endedIn(state kv.Reader) (numbers []command.Serial) {
	state.Fields(endedKey, nil, func(field, _ []byte) bool {
		if len(field) == 8 {
			numbers = append(numbers, command.Serial(binary.BigEndian.Uint64(field)))
		}
		return true
	})
	return numbers
}

func forgetEnded(state kv.Reader) (effects kv.Batch) {
	if len(endedIn(state)) > 0 {
		effects.Add(kv.Op{Kind: kv.Clear, Key: endedKey})
	}
	return effects
}
