//go:build !invariants

// Package invariants says whether this build makes the checks that are too
// costly for production. The build tag "invariants" turns them on, as `make test` does.
// They stop a node at the first broken rule, and not at its later symptom. At the peak they cost 2% of the CPU in one run
// (journal/switches.md). Turn them on for tests and drills, and to hunt a bug on a cluster that may crash.
package invariants

// Enabled is a constant, so that the compiler drops the checks from other builds.
const Enabled = false
