package sim

// Check is something that must hold in every run.
type Check string

// The store's promises come first. The rest catch a broken rule at the step
// that breaks it, even in a run where no client happens to suffer.
const (
	TailCommits  Check = "a write is acknowledged only after the tail commits it"
	NothingLost  Check = "no committed write is lost while a replica of the current view survives"
	Linearizable Check = "each key is linearizable"
	NewestView   Check = "no replica acts on a view older than the newest it has seen"
	LeaseFences  Check = "a replica that the current view leaves out answers no read"
	ShortRefuses Check = "a short chain refuses writes while the manager has no majority"
	WholeServes  Check = "a whole chain serves while the manager has no majority"
	ReadsGoOn    Check = "a chain with one or two silent members serves reads while the manager has no majority"
	Resumes      Check = "writes resume within 10 s"
	AtMostOnce   Check = "a request ID is applied at most once"
	Conserved    Check = "transfers neither make nor lose goods"
	TransfersEnd Check = "every transfer is settled"

	FeedWhole       Check = "the feed gives every committed entry, in order and once"
	FeedCurrent     Check = "a feed ends no earlier than what had committed when it was read"
	ErasedStaysGone Check = "an erased player is in no later read or reply"

	OneHead       Check = "no replica takes a write from an earlier head once a later one has taken one"
	OneHistory    Check = "every replica holds the same committed history"
	GateCurrent   Check = "no replica admits a read that would miss a committed write"
	OnlyMembers   Check = "a promise is given only to a member of the newest view"
	ViewsSpread   Check = "a view that any node holds reaches the chain's replicas without a leader"
	BarHolds      Check = "an arbiter has no promise to keep for a view that it has released, and makes none"
	TakeoverWaits Check = "no view leaves out a member that could hold a lease without those that stay"
	ArbitersKept  Check = "a view names the same arbiters as the last, unless that one has opened"
	MarkerHeld    Check = "a member sends its successor none of its log until it holds its view's marker"
	MarkerFirst   Check = "no mark is passed on that falls short of its view's marker"
	ProvenKeeps   Check = "a proven member never cuts its log"
	OnEveryDisk   Check = "an entry commits only once every member has synced it"
	EnoughDisks   Check = "no write is taken by fewer than min-replicas members"
	TryAgain      Check = "a write that may have happened fails only with INDOUBT"
	Horizon       Check = "the horizon never falls, and rises at most twice as fast as time"
	OnTime        Check = "no key or field expires early, though one clock is wrong"
	StaysGone     Check = "a replica shows a key as expired only once no other can show it again"
	Expires       Check = "a chain that can write deletes what is past its deadline"
	WatchHolds    Check = "an EXEC applies whole, and only if no watched key has been written"
	LinesInOrder  Check = "a stream's IDs rise, whatever the clocks do"
	NoteFirst     Check = "no Raft message leaves before a quorum has the note that covers it"
	FloorHolds    Check = "a manager's floor covers every commit and election that it had a part in"
	FloorAsks     Check = "a manager has no floor until another manager has answered it"
	TermSpent     Check = "a manager that starts may not vote in the term that is on its disk"
	OneLeader     Check = "a term has one leader"
	LeaderKnows   Check = "a leader holds every committed entry"
	AlarmStops    Check = "a leader that hears of something that it has forgotten raises the alarm, and changes no chain again"
	NoFalseAlarm  Check = "there is no alarm unless a leader has forgotten something, or a chain has lost a write"
	OneLine       Check = "a node acts on no map that has forked from its own"
	OneView       Check = "a rebuild uses no view's number again"
	Recovers      Check = "every chain becomes whole and then stays as it is"
	NoPanic       Check = "nothing panics"
)
