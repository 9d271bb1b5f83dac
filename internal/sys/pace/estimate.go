package pace

import "time"

// estimateSteps is how many of an estimate's steps make a round.
const estimateSteps = 16

// estimate follows the duration that one sample in so many exceeds. It stays within a round.
type estimate struct {
	value, exceededOneIn time.Duration
}

func (e *estimate) note(sample, round time.Duration) {
	step := round / estimateSteps / e.exceededOneIn
	if sample > e.value {
		e.value = min(e.value+step*(e.exceededOneIn-1), round)
	} else {
		e.value = max(e.value-step, 0)
	}
}
