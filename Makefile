# `make test` is all that a change must pass. It installs what it lacks. On two cores it takes nine and
# a half minutes from an empty build cache, of which three are the first compile. .ci/run adds the longer runs.

SUDO := $(if $(filter 0,$(shell id -u)),,sudo)

one_per = $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + $(1) - 1) / $(1) )))

.PHONY: build release compare generate test test-waiting test-busy test-long lint tools clean

build:
	go build -trimpath -o bin/ ./cmd/...

# An archive for each platform, in dist/. See "Install" in docs/deploy.md.
release:
	.ci/release

# These tests take 10 s to a few minutes each, and are left to `make test-long`.
LONG := AClientThatDoesNotReadIsHeldBack ACopyWithWritesThatItsChainLacksIsKept ALateRestoreEndsEveryTransfer ALostChainFinishesItsTransfersToItself \
	ALeaderThatIsCutOffFromTheNodesHandsOver ALeavingNodeSendsItsClientsElsewhere ALostChainKeepsWhatCameAfterItsLastCut \
	ANearlyFullDiskRefusesOnlyNewData ARestartCopiesNoReplica ARightGuessWaitsBehindTheWrongOnes AScrubMendsColdData \
	AStalledChainHoldsUpNoForwardedWriteToAnother AZoneIsLostAfterANodeWasReplaced AnErasedPlayerLeavesBackupsAndDisks BackupToS3 \
	BadInput BenchThroughKills CatchUp Chaos ClientsCannotTakeANodesMemory CommandsFindDev DashboardAgainstPrometheus Dev \
	ASlowHeadKeepsItsGoodputUnderImpatientClients IdleTransactionsHoldUpALargeOneOnlyUntilTheyAreCutOff SlowReadersHoldUpAnotherStreamForOnePieceAtMost \
	DevExplainsAnUnfinishedRestore DrillsCatchBrokenLeases EmptyDiskCatchesUpFromASnapshot EveryCutIsOneInstant \
	EverythingRestartsOnNewAddresses ExamplesRetryRightly Expiry FeedDrill FollowersRestartAfterThreeNodesDie ForgottenIDsStayRefused \
	GivingUpACopyEndsTheHalt HotKey IdleConnectionsLeaveFilesForTheDisk Import LargeRequestsCauseNoFailover LostWritesFailADrill \
	ManagersOnOldDisksLoseNoWrite ManagersThatRestartBesideStaleCopiesLoseNoWrite Moment MonitorsOnlyReadAndAdminsAreLogged \
	NeitherOfTwoHistoriesTakesWrites NodeLost NodeReturns NodesStopManagersThatNoWitnessCould OneBadBitOnEachNode PlannedChanges \
	RandomDamageOnEveryReplica RealPacketLoss RebuildAfterEveryManagersDiskIsLost ReloadUnderLoad ReplicasChangeBothWays \
	RepliesOfAnySizeKeepTheirPlaceAmongWrites RestoreALostChain RestoreAPlayerTooLargeForOneEntry RestoreAnOldReleasesBackup \
	RestoreOnePlayer RestoreTwoLostChains Security SettingsChangeAndANodeIsForgotten SpareReplacesALostNode \
	StockClientsUseMultiWatchAndStreams StreamsBeyondTheLimitWaitTheirTurn TwoEmptyManagersAndOneThatWasAwayLoseNoWrite UpgradeAndRollBack VerifyNamesTheOddOneOut
LONG += ExamplesEndWhenNodesDie ExamplesWaitForANodeWithTooManyClients
LONG += KillsAndDamage S3sClientMaySendAFileTwice ASecondLostChainListsItsTransfers APartialBackupHidesNoTransfer AnArchiveGetsPastDamagedFeeds ALostChainsLaterTransfersTakeManyChunks
LONG += AStoppedArchiveHasCountedItsLastRound ANewReplicaIsNotSentAnErasedPlayer
LONG += ALargeTableCostsOnlyItsOwnKeys
LONG += ACutThatIsStoredAmidARestore ASecondLostChainListsWhatTheFirstHasListed ASecondLostChainListsWhatWasPutRightOnIt AChainThatOpensMeanwhileListsNoNewTransfer
LONG += AScrubHasTheOddOneOutFetchItsChainAnew StatusNamesAnOddOneOutThatAScrubCannotMend
LONG += VerifyOwnsUpToAReplicaThatIsAway ReplicasThatDifferWithNoMajorityAreSetAside
LONG_PATTERN := '^Test($(shell echo $(LONG) | tr ' ' '|'))$$'

# Everything is built and vetted with these, so that it is compiled once: from an empty cache, each further way costs two cores two minutes.
# The tag turns on the costly assertions, in the tests and in the processes that they start.
CHECKED := -race -tags=invariants

# Many tests start a cluster, whose leases need some CPU. So one runs for every five cores, and one package for every ten.
# Without GORACE, each process would sleep for a second as it exits.
GO_TEST := GORACE=atexit_sleep_ms=0 go test $(CHECKED) -vet=off -p $(call one_per,10) -parallel $(call one_per,5) -timeout 30m

# These packages share no state between goroutines, and the race detector would make their tests ten times slower.
SEQUENTIAL := ./internal/lab/sim ./internal/plan ./internal/command
# These keep a core busy, and hold no lease on a real clock.
BUSY := ./internal/server ./internal/store/...

# The tests of clusters mostly wait. All else runs beside them, in the time that they leave.
test: tools
	GOGC=400 go build $(CHECKED) ./...
	$(MAKE) --no-print-directory --jobs 2 --output-sync=line test-waiting test-busy

test-waiting:
	@$(GO_TEST) -skip $(LONG_PATTERN) $$(go list ./... | grep -vxF "$$(go list $(SEQUENTIAL) $(BUSY))")

test-busy:
	GOGC=400 nice $(MAKE) --no-print-directory lint
	@nice env $(GO_TEST) -skip $(LONG_PATTERN) $(BUSY)
	GOGC=400 nice go test -tags invariants -vet=off $(SEQUENTIAL)
	GOGC=400 nice go -C compare test $(CHECKED) -vet=off ./...

test-long: tools bin/versitygw
	$(GO_TEST) -run $(LONG_PATTERN) ./...
	$(GO_TEST) ./internal/store -run 'AgainstModel|ConcurrentUse' -rapid.checks 100 -histories 3
	go test -tags invariants ./internal/store -run RandomDamage -damage-runs 6
	CGO_ENABLED=0 go test ./internal/store -run WithoutCgo
	GOOS=darwin GOARCH=arm64 go vet ./cmd/picket ./client ./examples/...

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet $(CHECKED) ./...
	go -C compare vet $(CHECKED) ./...
	GOFLAGS="$$(go env GOFLAGS) $(CHECKED)" $$(go tool -n staticcheck) ./...

# Rewrites the generated code, which is committed, after a change to a .proto file. It needs protoc.
PEERPB := github.com/tallow-arcade/picket/internal/peer/peerpb
generate:
	protoc --plugin=protoc-gen-go=$$(go tool -n protoc-gen-go) --go_out=paths=source_relative:. \
		--plugin=protoc-gen-go-vtproto=$$(go tool -n protoc-gen-go-vtproto) --go-vtproto_out=paths=source_relative:. \
		--go-vtproto_opt=features=marshal+unmarshal+size+pool,pool=$(PEERPB).Message,pool=$(PEERPB).Entry \
		internal/peer/peerpb/peer.proto

# Picket beside etcd and Redis Cluster; see compare/README.md. Flags go in ARGS.
compare: build
	@command -v redis-server >/dev/null || { $(SUDO) apt-get update -qq && \
		$(SUDO) env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends redis-server; }
	go -C compare build -o ../bin/etcd go.etcd.io/etcd/server/v3
	go -C compare run . $(ARGS)

# Each line names a Debian package, after a command that fails without it.
MISSING = $(strip \
	$(shell command -v gcc >/dev/null || echo gcc libc6-dev) \
	$(shell command -v redis-server >/dev/null || echo redis-server) \
	$(shell command -v redis-cli >/dev/null || echo redis-tools) \
	$(shell /usr/bin/python3 -c 'import redis' 2>/dev/null || echo python3-redis) \
	$(shell command -v npm >/dev/null || echo npm))

tools:
	$(if $(MISSING),$(SUDO) apt-get update -qq && \
		$(SUDO) env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $(MISSING))
	@$(MAKE) --silent test/clients/node_modules

test/clients/node_modules: test/clients/package-lock.json
	cd test/clients && npm ci --no-audit --no-fund --ignore-scripts
	touch $@

# A real S3 server, for the test of backups. It is in no go.mod.
bin/versitygw:
	GOBIN=$(CURDIR)/bin go install github.com/versity/versitygw/cmd/versitygw@v1.8.0

clean:
	rm -rf bin dist test/clients/node_modules
