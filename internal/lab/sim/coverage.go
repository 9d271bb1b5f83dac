package sim

// State is a situation that is hard to get into, and where bugs would hide.
type State int

// The hard states. String says what each is.
const (
	HalfToldNoMajority State = iota
	ViewSpreadAlone
	ShortWriteRefused
	ShortWriteTaken
	MajorityRelayed
	WholeServedAlone
	ViewFromOutside
	ReadWithoutMembers
	TakeoverBarred
	TakeoverInLargeCluster
	TakeoverAmidNewWitnesses
	TakeoverCalledOff
	WitnessesDeclaredLost
	OpenViewForgotten
	DiskWrittenOff
	DeposedUnaware
	DeposedHeadAsked
	LeaseLapsedInRead
	UnopenedReplaced
	OneMemberLeft
	HeadMoved
	HandedBack
	Rested
	Withdrawn
	Joined
	PlaceKept
	SnapshotInstalled
	CopyDropped
	LogCut
	ProvenLogCut
	Recovered
	RecoveredAcrossViews
	RecoveredWithoutLost
	RecoveredFromMost
	LostReturned
	ChainHalted
	EntriesSetAside
	LostEntryFetched
	LostWriteGivenUp
	DamagedLogGaveWay
	DamagedLogWaited
	DamagedLogInGap
	NodeForgotten
	LeaseChanged
	ChainGrew
	FailoverAmidResize
	UnsyncedLost
	OldDisk
	EmptyDisk
	LastDiskLeft
	BootstrapRetried
	TailAnswered
	TailStoodStill
	ReadUnderStandstill
	InDoubt
	CutWritePassedOn
	RepeatedInLaterView
	IDExpired
	RentalExpired
	ExpiredDespiteWrongClock
	FormerMemberReturned
	RestartedInDoubt
	IDErased
	FeedAcrossViews
	ExecApplied
	WatchAcrossHeads
	LongWriteAcrossViews
	AwaitedRefund
	Refunded
	PaidBeside
	PaidPayees
	TransferTakenOver
	DeliveredPastHorizon
	DeliveryForgotten
	WitnessesStoodIn
	FloorSaved
	FloorAmidChange
	NobodyMayLead
	LeaderForgot
	AlarmRaised
	ForkIgnored
	BeyondM4
	Rebuilt
	WitnessesFollowed
	OperatorHeard
	HandedOver
	states
)

var stateNames = [states]string{
	HalfToldNoMajority:       "no majority, with a chain's members split between two views",
	ViewSpreadAlone:          "a view spread between replicas with no majority (V3)",
	ShortWriteRefused:        "a short chain refused a write for lack of a majority (W5)",
	ShortWriteTaken:          "a short chain took one, with short-chain-writes=always",
	MajorityRelayed:          "a member relayed the manager's answer to its head (W5)",
	WholeServedAlone:         "a whole chain was required to serve with no majority",
	ViewFromOutside:          "a view was passed on by a node outside it (V3)",
	ReadWithoutMembers:       "a chain with silent members was required to serve reads with no majority (L5)",
	TakeoverBarred:           "a view left out a running member after a bar (V7)",
	TakeoverInLargeCluster:   "... with enough witnesses to outlast four members",
	TakeoverAmidNewWitnesses: "... while the witnesses were changing",
	TakeoverCalledOff:        "a bar was followed by a view of the same members",
	WitnessesDeclaredLost:    "a chain waited until an operator declared witnesses lost (M11)",
	OpenViewForgotten:        "every manager went back to before a view that had opened (M11)",
	DiskWrittenOff:           "a chain waited until an operator declared an empty folder's disk wiped (C3)",
	DeposedUnaware:           "a view opened while a running member had not heard of its removal",
	DeposedHeadAsked:         "a write reached a head that a later one had replaced",
	LeaseLapsedInRead:        "a read was admitted, and then failed its lease check (R1)",
	UnopenedReplaced:         "a view was replaced before it opened",
	OneMemberLeft:            "a chain was down to one member",
	HeadMoved:                "a head moved to the end of its chain",
	Rested:                   "a replica rested (L12)",
	Withdrawn:                "a standing promise was withdrawn from a member that had not heard of its removal (L10)",
	HandedBack:               "promises were handed back (L3)",
	Joined:                   "a learner joined (C1)",
	PlaceKept:                "a chain kept the place of a node with large replicas (C6)",
	SnapshotInstalled:        "a snapshot was installed",
	CopyDropped:              "a former member dropped its copy (C4)",
	LogCut:                   "a log was cut back (V4)",
	ProvenLogCut:             "... by a proven member, which held more than its new head",
	Recovered:                "a chain restarted from the best log (C3)",
	RecoveredAcrossViews:     "... and waited for members of more than one view",
	RecoveredWithoutLost:     "... without a node that was declared lost",
	RecoveredFromMost:        "... from most of its disks, while a member still ran (C8)",
	LostReturned:             "a lost node came back with its disk",
	ChainHalted:              "a chain that went on from old disks was halted by a true one (C5)",
	EntriesSetAside:          "entries that may have been acknowledged were set aside (C7)",
	LostEntryFetched:         "a damaged log fetched an entry (D4)",
	LostWriteGivenUp:         "... or gave up entries that had not committed",
	DamagedLogGaveWay:        "... or gave up committed ones, which a whole log has",
	DamagedLogWaited:         "... or had to wait",
	DamagedLogInGap:          "... or was mended though it ended in a gap (C5)",
	NodeForgotten:            "a lost node was forgotten",
	LeaseChanged:             "the lease was changed",
	ChainGrew:                "a chain grew to a raised number of replicas",
	FailoverAmidResize:       "a chain lost members before its view with new sizes had opened",
	UnsyncedLost:             "a crash dropped unsynced entries",
	OldDisk:                  "a node came back on an old disk",
	EmptyDisk:                "a node came back on an empty disk",
	LastDiskLeft:             "a disk was spared only because it was a chain's last",
	BootstrapRetried:         "a provisional view was replaced by another (V6)",
	TailAnswered:             "the tail answered a question on a dirty key (R2)",
	TailStoodStill:           "the tail promised to stand still (R6)",
	ReadUnderStandstill:      "... and a dirty read passed the gate as it arrived",
	InDoubt:                  "a write ended INDOUBT",
	CutWritePassedOn:         "a former head sent a write whose entry was cut to the new head",
	RepeatedInLaterView:      "a request ID was repeated in a later view than logged it",
	ExecApplied:              "an EXEC passed its WATCH (W9)",
	WatchAcrossHeads:         "the head changed between a WATCH and its EXEC",
	LongWriteAcrossViews:     "the view changed while a long write ran",
	IDExpired:                "a request ID was refused as too old (W6)",
	AwaitedRefund:            "a transfer was put off, since a refund might bring its goods back (T1)",
	Refunded:                 "a transfer was refused, and refunded (T4)",
	PaidBeside:               "goods did not fit their key, and were paid beside it (T5)",
	PaidPayees:               "a transfer paid a fee and further payees (T9)",
	TransferTakenOver:        "a new head took up a transfer that was under way (T2)",
	DeliveredPastHorizon:     "a transfer was still being delivered after the horizon had passed it",
	DeliveryForgotten:        "a delivery arrived after its outcome was forgotten (T6)",
	RentalExpired:            "a key or a field expired (E3)",
	ExpiredDespiteWrongClock: "... in a run with one wrong clock (E1)",
	FormerMemberReturned:     "a node that was in no chain while the clocks were set became a member again (E1)",
	RestartedInDoubt:         "a member restarted while a jump of the clocks was in doubt (E1)",
	IDErased:                 "a request ID was repeated after its reply had been erased (X2)",
	FeedAcrossViews:          "a feed's reader went on into a later view (F1)",
	WitnessesStoodIn:         "witnesses stood in for a manager that was away (M3)",
	FloorSaved:               "a manager's floor held what its disk had lost",
	FloorAmidChange:          "a manager read its floor during a change of witnesses",
	NobodyMayLead:            "no manager's log reached most managers' floors",
	LeaderForgot:             "the witnesses had forgotten too, and a leader went on from an earlier state",
	AlarmRaised:              "... and a node made it raise the alarm (M4)",
	ForkIgnored:              "... and a node ignored its map",
	BeyondM4:                 "... and it would have used a view's number again (the limit)",
	Rebuilt:                  "the operator rebuilt the views (M5)",
	WitnessesFollowed:        "a bare majority went on although half of its first witnesses were gone (M3)",
	OperatorHeard:            "managers that waited for witnesses took the operator's word",
	HandedOver:               "a leader that was cut off from the nodes handed the lead over (M7)",
}

func (s State) String() string { return stateNames[s] }

// Coverage says, by State, which a run reached.
type Coverage [states]bool

func (w *world) reach(s State) { w.result.Reached[s] = true }

func (w *world) reachIf(reached bool, s State) {
	if reached {
		w.reach(s)
	}
}
