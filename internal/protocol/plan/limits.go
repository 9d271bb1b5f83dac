package plan

import "time"

// leases is a length of time in lease periods, so that a cluster with another
// lease keeps the same proportions. No safety rule rests on any of these.
type leases float64

func (l leases) of(lease time.Duration) time.Duration {
	return time.Duration(float64(l) * float64(lease))
}

const (
	// A node is present if it has reported this recently. Live nodes report three
	// times a lease.
	presentFor leases = 0.45
	// A node is away once it has not reported for this long.
	awayAfter leases = 2
	// The nodes that run may take this long to find a new leader.
	findLeader leases = 1

	// An accusation that lacks a majority waits this long for the other side of the story.
	hearing leases = 0.15
	// One that would leave only a minority of the members waits longer.
	minorityHearing leases = 0.5
	// And one that may well be mistaken must stand unchanged for this long. By then it has
	// usually passed, or M6 has found the node that is to blame.
	longHearing leases = 3
	// A member that asks to leave stays until the newest view has opened, or for this long.
	handOverFor leases = 1
	// An overload counts for this long after it was last reported. Members drain their
	// queues at different times, and a call of "slow" takes up to four leases to fade.
	overloadFades leases = 5

	// A call of "slow" must stand for this long before it counts: longer where a wrong verdict
	// would cost much copying, and longer still if the node is short of CPU or loading its keys.
	slowFor      leases = 1
	slowForLarge leases = 10
	slowForBusy  leases = 60
	// And a lossy link for this long. If every link has begun to lose packets, the others have shown by then.
	lossyFor leases = 2
	// A disk hangs once it has not answered for this long, or for slowForLarge in a large cluster, and for no less than minHang.
	hungAfter leases = 5
	// A silence counts against a node for this long after it began, and any complaint against its maker's word.
	recallFor leases = 10
	// A complaint that few peers share must stand for this long. With the half lease that it
	// takes to notice a silence, that outlasts three losses in a row of one packet (1.4 s).
	linkHearing leases = 1.5
	// A quarantined node must be steady for this long, doubled for each further strike.
	// It is less than grace, so that one stall does not cost a copy of every chain.
	firstTerm leases = 3
	// No term is longer than this while too few other nodes are left to fill a chain.
	neededTerm leases = 24
	// A node that has been released for this long starts again from its first strike.
	forgiveAfter leases = 600
	// A learner that a chain gave up on is suspect for this long.
	overdueFor leases = 80

	// An empty place is kept this long for a node that still has the data, however little that is (C6).
	grace leases = 4
	// For a node that has stepped aside it is kept this long, which outlasts a few stalls and their terms (A7).
	asideGrace leases = 15
	// Where no notice has to be stored, a stall must have been reported for this long (A2).
	stallHearing leases = 0.1
	// A chain then leaves the windows to a shorter one for this long. One failure empties
	// its places over several rounds, and the first to be ready would fill every window.
	yieldFor leases = 1
	// A learner that is neither level, copying, loading nor gaining ground for this long gives way to another.
	stuckAfter leases = 10

	// After a power cut, a chain that would restart with half of its members or so waits this long for the others.
	lateStartFor leases = 3

	// A chain is rearranged only after it has been left alone for this long.
	quietFor leases = 2
	// In a large cluster nothing is evened out until no chain has lost or regained a member for this long.
	// A node that has been released is given nothing for as long, doubled for each further strike.
	steadyAfter leases = 60
	// After a node has stepped aside, any cell waits as long, and then takes one chain at a time for this long (A8).
	gentleFor leases = 30
	// The cells are reviewed only once no node has started for this long.
	gatherFor leases = 3
	// A change of view counts against maxRearranging for this long.
	settleFor leases = 0.25
	// A finished copy widens its node's window for this long.
	creditFor leases = 2
)

const (
	// maxReplicas bounds a chain's length, so that M2 can try every group of its members.
	maxReplicas   = 9
	historyLength = 8

	// minHang does not follow the lease, since disks do not.
	minHang = 5 * time.Second

	// maxStrikes makes the longest term 192 leases.
	maxStrikes = 7
	// longestStay, in terms, is when a node is tried again although it has not been steady.
	longestStay = 100
	// freeCrashes is how many strikes a node is let off if it has restarted since the last.
	freeCrashes = 2

	// A node's window is how many copies it may be given at once, in or out. It
	// starts at minWindow and grows by one for each copy just finished: small
	// chains go by in a rush, while large ones wait here, where the neediest can go first.
	minWindow       = 4
	maxRepairWindow = 64
	maxMoveWindow   = 16

	// maxRearranging bounds the chains of a cell that change their order at one time. Each holds up its
	// writes for a moment, so a large cluster takes one at a time.
	maxRearranging = 16

	// No further cell of a new cluster is started while maxStarting chains are being created.
	// All at once, their reports and maps would delay nodes enough to have them removed.
	maxStarting = 2048

	// followWithin is how many entries an absent member may lack and still be part of a recovered view, which has to wait for it.
	followWithin = 1000
)
