package client

// Condition is something that a Txn may [Txn.Require].
type Condition struct {
	of        Operand
	op, value string
}

// Operand is a stored value that a Condition compares.
type Operand struct {
	command, key string
	args         []string
}

// Value is the value of a key.
func Value(key string) Operand { return Operand{command: "GET", key: key} }

// Field is one field of a hash.
func Field(key, field string) Operand { return Operand{"HGET", key, []string{field}} }

// FieldCount is the number of fields in a hash.
func FieldCount(key string) Operand { return Operand{command: "HLEN", key: key} }

// MemberCount is the number of members in a set.
func MemberCount(key string) Operand { return Operand{command: "SCARD", key: key} }

// AtLeast holds if the operand is n or more. A missing one counts as 0.
func (o Operand) AtLeast(n int64) Condition { return Condition{o, "GE", decimal(n)} }

// AtMost holds if the operand is n or less. A missing one counts as 0.
func (o Operand) AtMost(n int64) Condition { return Condition{o, "LE", decimal(n)} }

// Is holds if the operand exists and has this text. That gives compare-and-swap.
func (o Operand) Is(text string) Condition { return Condition{o, "EQ", text} }

// IsNot holds if the operand is missing or has another text.
func (o Operand) IsNot(text string) Condition { return Condition{o, "NE", text} }

// Exists holds if there is such a key.
func Exists(key string) Condition { return Operand{command: "EXISTS", key: key}.AtLeast(1) }

// Missing holds if there is no such key.
func Missing(key string) Condition { return Operand{command: "EXISTS", key: key}.AtMost(0) }

// HasMember holds if the set has the member.
func HasMember(key, member string) Condition {
	return Operand{"SISMEMBER", key, []string{member}}.AtLeast(1)
}

// LacksMember holds unless the set has the member.
func LacksMember(key, member string) Condition {
	return Operand{"SISMEMBER", key, []string{member}}.AtMost(0)
}
