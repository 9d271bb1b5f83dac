package backup

import (
	"context"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// RestoreChain is RestoreChains for just one.
func RestoreChain(ctx context.Context, options Options, location string, id view.ChainID, erase []string) (*Mended, error) {
	mended, err := RestoreChains(ctx, options, location, []view.ChainID{id}, erase)
	if err != nil {
		return nil, err
	}
	return mended[0], nil
}
