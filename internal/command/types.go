package command

// keyType is the type of a user's key. It is also the first byte of its members' fields: see layout.go.
type keyType byte

const (
	typeNone   keyType = 0
	typeString keyType = 's'
	typeHash   keyType = 'h'
	typeSet    keyType = 'm'
	typeStream keyType = 'l'
	typeSorted keyType = 'z'
)

// typeInfo is what the code that handles every key needs to know of one type: TYPE, OBJECT, the feed, exports and restores.
// Deleting, copying, expiring, erasing and backing up a key need nothing, since they take all of its fields alike.
type typeInfo struct {
	name     string // as TYPE gives it
	encoding string // as OBJECT ENCODING does
	// A type whose members have names shows their changes as these commands, and ends with its last member.
	put, remove string
	// putArgs returns what put takes for one member.
	putArgs func(name, value []byte) [][]byte
	// A restore refuses a header's body, or a member's field or value, that is shorter than these.
	leastBody, leastField, leastValue int
}

// types has a row for each keyType. Its byte must be above fieldDeadline, and below timedBit.
var types = [256]*typeInfo{
	typeString: {name: "string", encoding: "raw", leastField: memberPrefixLen},
	typeHash: {
		name: "hash", encoding: "hashtable", leastField: memberPrefixLen,
		put: "HSET", remove: "HDEL", putArgs: func(name, value []byte) [][]byte { return [][]byte{name, value} },
	},
	typeSet: {
		name: "set", encoding: "hashtable", leastField: memberPrefixLen,
		put: "SADD", remove: "SREM", putArgs: func(name, _ []byte) [][]byte { return [][]byte{name} },
	},
	typeStream: {name: "stream", encoding: "stream", leastBody: 1 + 8 + streamIDLen, leastField: 1 + 8, leastValue: streamIDLen},
	typeSorted: {
		name: "zset", encoding: "skiplist", leastField: memberPrefixLen, leastValue: scoreLen,
		put: "ZADD", remove: "ZREM", putArgs: func(name, value []byte) [][]byte { return [][]byte{appendScore(nil, scoreIn(value)), name} },
	},
}

var noType = typeInfo{name: "none", leastField: memberPrefixLen}

func (t keyType) info() *typeInfo {
	if types[t] == nil {
		return &noType
	}
	return types[t]
}

// isIndex reports whether a field of a user's key only helps to find its members. No client is shown such a field.
func isIndex(field []byte) bool { return field[0] == fieldPage || field[0] == fieldCounts }

// String returns the name that TYPE gives.
func (t keyType) String() string { return t.info().name }

func (t keyType) hasNamedMembers() bool { return t.info().put != "" }
