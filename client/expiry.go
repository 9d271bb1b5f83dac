package client

import "time"

// Expire has a key deleted so long after the Txn first runs. Its reply is 1 if there is such a key.
func (t *Txn) Expire(key string, after time.Duration) *Txn {
	return t.Do("PEXPIRE", key, decimal(after.Milliseconds()))
}

// HExpire is Expire for one field of a hash, such as a rented item.
func (t *Txn) HExpire(key, field string, after time.Duration) *Txn {
	return t.Do("HPEXPIRE", key, decimal(after.Milliseconds()), "FIELDS", "1", field)
}
