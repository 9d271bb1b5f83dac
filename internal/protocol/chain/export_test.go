package chain

// OwnPairs returns the pairs that a replica has made for itself, to which the harness delivers probes.
func (r *Replica) OwnPairs() *Pairs { return r.pairs }
