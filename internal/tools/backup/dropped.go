package backup

import (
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
	isNamed := func(key string) bool { return string(view.TagOf([]byte(key))) == string(tag) }
	if tag != nil && l.isFromCut(command.SlotOfTag(tag)) && !slices.ContainsFunc(l.Erased, isNamed) {
		l.Erased = append(l.Erased, "{"+string(tag)+"}")
	}
}
