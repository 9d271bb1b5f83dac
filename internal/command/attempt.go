package command

import "fmt"

// An error is a request's outcome only if it comes from its receipt, or if its words are malformed, so that no attempt
// could be applied. Any other says nothing of an earlier attempt, or of one that is still on its way. Either its first
// word tells that, as UNAVAILABLE does, or it goes through OfAttempt.

// OfAttempt marks an error that answers a request with an ID, and is not that ID's outcome. No stored error ends with
// the mark, since a script's own words are followed by its step.
func OfAttempt(err error) error { return fmt.Errorf("%w (this attempt only)", err) }

// NamesID reports whether the request has a request ID, or asks about one.
func (r *Request) NamesID() bool { return r.HasID() || r.plain.spec == &outcomeSpec }
