package view

import "testing"

func TestChainsAsText(t *testing.T) {
	for text, want := range map[string]string{"": "", "3": "3", "5,0-2,3": "0-3,5", "0-1,1-2,7,9-399": "0-2,7,9-399", "65535": "65535"} {
		if chains, err := ParseChains(text); err != nil || chains.String() != want {
			t.Errorf("%q gives %q (%v), want %q", text, chains, err, want)
		}
	}
	for _, text := range []string{"all", "2-1", "-1", "1-", "65536"} {
		if chains, err := ParseChains(text); err == nil {
			t.Errorf("%q gives %q", text, chains)
		}
	}
}
