package view

// Usage is a node's measure of its chains, by which they are placed and split. No safety rule rests on it.
type Usage struct {
	// Capacity is how many bytes of chains its disk holds before writes are refused (W8).
	Capacity int64 `json:"capacity"`
	// Chains has those that it heads, and those that its clients have lately asked for.
	Chains []ChainUsage `json:"chains,omitempty"`
}

// ChainUsage is one node's part of a chain's size and load. The parts of all nodes add up to the whole.
type ChainUsage struct {
	Chain ChainID `json:"chain"`
	// Only the head gives these.
	Keys  int64 `json:"keys,omitempty"`
	Bytes int64 `json:"bytes,omitempty"`
	// Reads and Writes are its own clients' requests a second.
	Reads  int64 `json:"reads,omitempty"`
	Writes int64 `json:"writes,omitempty"`
	// Cut is the slot before which those divide most evenly, or 0 if nearly all are for one slot.
	Cut Slot `json:"cut,omitempty"`
}
