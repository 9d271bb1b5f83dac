package peer

import (
	"encoding/json"
	"net"
	"testing"
	"testing/synctest"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestOnlyNewerViewsArePassedOnAndNotTooMany(t *testing.T) {
	const chains = 2000
	ours := NewViewNumbers(chains, func(view.ChainID) view.Number { return 128 })
	for _, behind := range []int{0, 3, 1000} {
		theirs := NewViewNumbers(chains, func(id view.ChainID) view.Number {
			if int(id) < 2*behind {
				return 127 + 2*view.Number(id%2)
			}
			return 128
		})
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			go theirs.send(near)
			go ServeViews(far, ours, func(id view.ChainID) *view.View { return &view.View{Chain: id} })
			var newer []view.View
			if err := json.NewDecoder(near).Decode(&newer); err != nil || len(newer) != min(behind, MostViews) {
				t.Errorf("%d chains were behind, and it got %d views: %v", behind, len(newer), err)
			}
			for _, v := range newer {
				if v.Chain%2 != 0 || int(v.Chain) >= 2*behind {
					t.Errorf("it got chain %d", v.Chain)
				}
			}
		})
	}
}
