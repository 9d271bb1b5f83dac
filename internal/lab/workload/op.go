package workload

import (
	"github.com/tallow-arcade/picket/internal/sys/trc"
	"time"

	"github.com/google/uuid"
)

// Kind is what an operation does. Each write is one transaction with a request ID.
type Kind uint8

const (
	ReadWallet       Kind = iota
	ReadEntitlement       // whether the player has Entitlement
	ReadItem              // how many of Item
	ReadInventory         // every item
	ReadSave              // the contents of Save
	ReadEntitlements      // every entitlement; only the final check asks
	Purchase              // if the wallet holds Amount: take it, add one Item and grant Entitlement
	Credit                // add Amount to the wallet
	WriteSave             // replace Save
	Enrol                 // if there is no wallet: make one of Amount, and grant the first Count entitlements
	Stock                 // give one each of Count items, from Item on
)

var kindNames = [...]string{"wallet read", "entitlement read", "item read", "inventory read", "save read",
	"entitlements read", "purchase", "credit", "save", "enrolment", "stocking"}

func (k Kind) String() string { return kindNames[k] }

// IsWrite tells writes from reads.
func (k Kind) IsWrite() bool { return k >= Purchase }

// class indexes what is kept apart for reads and for writes.
type class int

const (
	reads class = iota
	writes
	classes
)

var limits = [classes]time.Duration{reads: ReadLimit, writes: WriteLimit}

func (k Kind) class() class {
	if k.IsWrite() {
		return writes
	}
	return reads
}

// Op is one operation, through all its attempts. A lane and its Conn take turns to own it.
type Op struct {
	Kind   Kind
	Player *Player
	// Item, Entitlement and Save are numbers in the player's catalogue.
	Item, Entitlement, Save int
	Count                   int
	Amount                  int64
	ID                      string // a write's request ID
	Node                    string // where the last attempt went; the Conn sets it

	workload     *Workload
	lane         *lane
	floor        floor
	Written, Off int64
	version      int32 // of the save that is written

	due, sent, ended time.Duration // by Workload.now
	retryAt          time.Duration
	attempts         int
	err              string // of the last attempt
	troubled         bool   // an attempt failed, so the operation is late however fast it was

	twice    bool // it is to be sent again once it has been answered
	answered bool
	outcome  outcome // the first answer
}

// outcome is what a repeated write must be told again.
type outcome struct {
	declined, entitled bool
	balance, count     int64
}

// begin enters the operation in its player's record, before its first attempt.
func (op *Op) begin(w *Workload) {
	op.workload = w
	if op.Kind.IsWrite() {
		op.ID = uuid.Must(uuid.NewV7()).String()
	}
	op.Player.begin(op)
}

func (op *Op) Trace(port, server int32, in int64) {
	if op.Kind.IsWrite() {
		op.Off = -1
	}
	if op.lane.recorder != nil && op.due > op.lane.recorder.start && op.due%16 == 0 {
		base := trc.Now() - int64(op.workload.now())
		trc.Add(trc.Rec{K: trc.Op | server<<8, Port: port, T0: base + int64(op.due), T1: base + int64(op.sent), T2: op.Written, T3: trc.Now(), A: op.Off, B: in})
	}
}

// SaveData returns the bytes that a WriteSave stores, in two parts. They must not be changed.
func (op *Op) SaveData() (header [saveHeaderBytes]byte, body []byte) {
	return op.workload.saves.make(op.Player, op.Save, op.version)
}

// Answer ends an attempt with the store's final reply, and checks that reply.
func (op *Op) Answer(reply *Reply) {
	op.ended, op.err = op.workload.now(), ""
	if complaint := op.judge(reply); complaint != "" {
		op.workload.convict(op, complaint)
	}
	op.lane.giveBack(op)
}

// Fail ends an attempt with an error, whose first word says what kind it is.
func (op *Op) Fail(err string) {
	op.ended, op.err = op.workload.now(), err
	if kind := errorKind(err); kind == Garbled || op.Kind.IsWrite() && !retryable(kind) {
		op.workload.convict(op, err)
	}
	op.lane.giveBack(op)
}
