package server

import (
	"fmt"
	"testing"
)

func TestATenantsCursorStopsAtNoHiddenKey(t *testing.T) {
	asTenants(t, func(t *testing.T, _ *cluster, as func(string) *client) {
		t1 := as("t1")
		for i := range 20 {
			t1.send(fmt.Sprintf("SET t1:{a}%d 1", i)).want("+OK")
		}
		const lastChain, finished = 8192 << 32, "*2 $1 0 *0"
		as("t2").send(fmt.Sprintf("PICKET SCAN %d COUNT 1", lastChain), "TAGSCAN t2:{a} 0 COUNT 1").want(finished, finished)
	})
}
