//go:build invariants

package invariants

// Enabled is true, since this build has the tag.
const Enabled = true
