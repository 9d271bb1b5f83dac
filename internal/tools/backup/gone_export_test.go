package backup

import "context"

// LeaveOutLastChain rewrites a backup's manifest without its last chain.
func LeaveOutLastChain(location string) error {
	ctx := context.Background()
	s, err := openSource(ctx, Options{}, location)
	if err != nil {
		return err
	}
	defer s.close()
	s.Chains = s.Chains[:len(s.Chains)-1]
	if err := s.storage.Delete(ctx, manifestName); err != nil {
		return err
	}
	return s.storage.putJSON(ctx, manifestName, s.Manifest)
}
