package command

var outcomeSpec = spec{name: "outcome", args: "kv", single: outcomeOf}

// parseOutcome parses what follows the name in: OUTCOME key request-id
func (r *Request) parseOutcome(args [][]byte) error {
	if err := r.parsePlain(&outcomeSpec, args); err != nil {
		return err
	} else if len(args[1]) == 0 || len(args[1]) > MaxID {
		return errIDLength
	}
	// Every erasure changes horizonKey too, so the read waits for one that may have struck out its reply (X2).
	r.keys = append(r.keys[:0], appendReceiptKey(nil, r.slot, args[1]), horizonKey)
	r.plain.keys = r.keys
	return nil
}

// outcomeOf replies with what a repeat of the request would get, if that did not wait.
// It also tells of a UUIDv7 that a restore has kept, though a repeat of that is refused (B4).
func outcomeOf(x *execution, c call) result {
	if isForgotten(x.state, c.key()) {
		return failure(errIDExpired)
	}
	asked := claimFor(c.key(), markOfKey(c.args[0]))
	asked.routingKey = nonNil(c.args[0])
	u := x.lookUp(&asked)
	stored := u.receipt
	if stored == nil && expired(x.state, c.key()) {
		return failure(errIDExpired)
	} else if stored == nil {
		return null
	} else if x.hides(c.key(), u) {
		return failure(errOthersID)
	}
	if err := stored.erased(x.state); err != nil {
		return failure(err)
	}
	return x.shown(unknownSteps{}, stored.sinceErasures(x.state).reply())
}
