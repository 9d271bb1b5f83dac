package command

import "github.com/tallow-arcade/picket/internal/command/acl"

// row describes one of the common reads: the type of its key, what it fetches, and the form of its reply.
// An execution runs a row on any state, and a Lookup runs it on a key that lies whole in memory.
type row struct {
	of    keyType
	fetch fetch
	form  form   // of each value that is fetched
	parts parts  // that a listing shows
	list  marker // that starts a listing

	// These follow from the command's name.
	bit    Rights
	access acl.Access
}

type fetch uint8

const (
	theBody    fetch = iota // a string, or a collection's count
	oneMember               // the one that the command names
	eachMember              // an array of those that it names
	allMembers
)

type form uint8

const (
	asText form = iota
	asLength
	asPresence
	asMembers
	asScore
)

// marker appends the header of a listing of so many members.
type marker func(out []byte, p Protocol, n int) []byte

func plainArray(out []byte, _ Protocol, n int) []byte { return AppendArray(out, n) }

var (
	getRow    = row{of: typeString, fetch: theBody, form: asText}
	strlenRow = row{of: typeString, fetch: theBody, form: asLength}

	hlenRow    = row{of: typeHash, fetch: theBody, form: asMembers}
	hgetRow    = row{of: typeHash, fetch: oneMember, form: asText}
	hexistsRow = row{of: typeHash, fetch: oneMember, form: asPresence}
	hstrlenRow = row{of: typeHash, fetch: oneMember, form: asLength}
	hmgetRow   = row{of: typeHash, fetch: eachMember, form: asText}
	hgetallRow = row{of: typeHash, fetch: allMembers, parts: namesAndValues, list: AppendMap}
	hkeysRow   = row{of: typeHash, fetch: allMembers, parts: onlyNames, list: plainArray}
	hvalsRow   = row{of: typeHash, fetch: allMembers, parts: onlyValues, list: plainArray}

	scardRow      = row{of: typeSet, fetch: theBody, form: asMembers}
	sismemberRow  = row{of: typeSet, fetch: oneMember, form: asPresence}
	smismemberRow = row{of: typeSet, fetch: eachMember, form: asPresence}
	smembersRow   = row{of: typeSet, fetch: allMembers, parts: onlyNames, list: AppendSet}

	zcardRow   = row{of: typeSorted, fetch: theBody, form: asMembers}
	zscoreRow  = row{of: typeSorted, fetch: oneMember, form: asScore}
	zmscoreRow = row{of: typeSorted, fetch: eachMember, form: asScore}
)

// named makes the row a command.
func (r row) named(name string) spec {
	r.access, _ = acl.Needs(name)
	s := spec{name: name, args: "k", row: &r}
	if r.fetch == oneMember || r.fetch == eachMember {
		s.args, s.byField = "kf", r.of == typeHash
	}
	switch r.fetch {
	case eachMember:
		s.more, s.list = "f", r.runEach
	case allMembers:
		s.list = r.runAll
	default:
		s.single = r.run
	}
	return s
}

// show gives a value its form.
func (f form) show(value []byte, found bool) result {
	switch f {
	case asLength:
		return integer(len(value))
	case asPresence:
		return boolean(found)
	case asMembers:
		return integer(header{body: value}.count())
	case asScore:
		return storedScoreOrNull(value, found)
	}
	return bulkOrNull(value, found)
}

func (r *row) run(x *execution, c call) result {
	members := collection{x, c.key(), r.of}
	switch {
	case r.fetch == theBody:
		h := x.expect(c.key(), r.of)
		return r.form.show(h.body, h.exists())
	case r.form == asPresence: // The value may be large, or damaged.
		return r.form.show(nil, members.has(c.args[1]))
	}
	return r.form.show(members.get(c.args[1]))
}

func (r *row) runEach(x *execution, c call, p Protocol, out []byte) []byte {
	return collection{x, c.key(), r.of}.appendEach(out, p, c.args[1:], r.form.show)
}

func (r *row) runAll(x *execution, c call, p Protocol, out []byte) []byte {
	members := collection{x, c.key(), r.of}
	return members.appendAll(r.list(out, p, members.count()), r.parts)
}

// Rights are the rows that a user may run, on the keys that it may use. Whoever may send requests at all has some.
type Rights uint64

const anyRights Rights = 1

func init() {
	bit := anyRights << 1
	for _, s := range specs {
		if s.row != nil {
			s.row.bit, bit = bit, bit<<1
		}
	}
}

// RightsOf works them out, which is too slow to do for each request.
func RightsOf(user *acl.User) Rights {
	rights := anyRights
	for i := range specs {
		if s := &specs[i]; s.row != nil && user.Permit("", s.name) == nil {
			rights |= s.row.bit
		}
	}
	return rights
}
