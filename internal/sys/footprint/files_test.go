package footprint

import "testing"

func TestTheSharesOfFilesLeaveSomeOver(t *testing.T) {
	for _, c := range []struct{ files, asked, clients int }{
		{1024, 0, 512}, {65536, 0, 32768}, {1 << 20, 0, usualClients}, {20_000, 100, 100}, {20_000, 12_000, 12_000}, {20_000, 15_000, 15_000},
	} {
		shares := shareFiles(c.files, c.asked)
		left := c.files - shares.Clients - 2*shares.Tables - 2*shares.Strangers
		if shares.Tables+shares.Directory+shares.Blobs > c.files/4*13/16 {
			t.Errorf("%+v: %+v gives the store too many", c, shares)
		}
		if shares.Clients != c.clients || left < c.files/16 {
			t.Errorf("%+v: %+v leaves %d", c, shares, left)
		}
	}
	if AllowClients(fileLimit()) == nil {
		t.Error("clients were allowed every file")
	}
}
