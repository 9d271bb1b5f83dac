package redis

import (
	"maps"
	"testing"
)

func TestEveryMasterGetsAReplicaIfThatIsPossible(t *testing.T) {
	got := chooseMasters(map[string]map[string]int{"a": {"b": 9, "c": 1}, "b": {"a": 9}, "d": {"a": 1, "b": 2}, "e": {"a": 5, "b": 1}})
	if want := map[string]string{"a": "c", "b": "a", "d": "b", "e": "a"}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
