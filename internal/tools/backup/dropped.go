package backup

import (
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// noteDropped takes each of the archive's recent changes once. Those in slots that go back to the cut (B8) are not restored,
// so it lists their writes, and has their erasures made again.
func (l *loss) noteDropped(effects kv.Batch) {
	if l.gathered == nil || kv.IsMoveStep(effects) || kv.IsRestoreStep(effects) {
		return
	}
	if !command.IsErasing(effects) {
		l.Writes.add(command.WriteIn(effects, func(name []byte) bool { return l.isFromCut(view.SlotOf(name)) }))
		return
	}
	tag := command.ErasureIn(effects)
	if tag == nil || !l.isFromCut(command.SlotOfTag(tag)) {
		return
	}
	isOfTag := func(key string) bool { return string(view.TagOf([]byte(key))) == string(tag) }
	l.Writes.forget(isOfTag) // To send those again would bring the player back.
	if !slices.ContainsFunc(l.Erased, isOfTag) {
		l.Erased = append(l.Erased, "{"+string(tag)+"}")
	}
}

// forget takes some keys off the list, and with them the TXNs that changed no others.
func (u *UndoneWrites) forget(chosen func(key string) bool) {
	maps.DeleteFunc(u.Plain, func(key string, _ int) bool { return chosen(key) })
	for i := range u.Txns {
		u.Txns[i].Keys = slices.DeleteFunc(u.Txns[i].Keys, chosen)
	}
	u.Txns = slices.DeleteFunc(u.Txns, func(txn UndoneTxn) bool { return len(txn.Keys) == 0 })
}
