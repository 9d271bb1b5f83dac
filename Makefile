# `make test` is the quick check, and installs what it lacks. .ci/run is all that a change must pass.

SUDO := $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: build release compare limit generate test test-long known lint tools bin/ci clean

build:
	go build -trimpath -o bin/ ./cmd/...

# An archive for each platform, in dist/. See "Install" in docs/run/deploy.md.
release:
	.ci/release

# test/ci says what each job runs. `make test` has each package's quickest tests, and `make test-long` all.
test: tools bin/ci
	@bin/ci -short

test-long: tools bin/ci
	@bin/ci ^test/ ^long/ ^lint/

# The scripts of open bugs, which are expected to fail. NAMES picks some of test/known.
known: tools
	test/known/run $(NAMES)

lint: tools bin/ci
	@bin/ci ^lint/

bin/ci:
	go build -o $@ ./test/ci

# Rewrites the generated code, which is committed, after a change to a .proto file. It needs protoc.
PEERPB := github.com/tallow-arcade/picket/internal/net/peer/peerpb
generate:
	protoc --plugin=protoc-gen-go=$$(go tool -n protoc-gen-go) --go_out=paths=source_relative:. \
		--plugin=protoc-gen-go-vtproto=$$(go tool -n protoc-gen-go-vtproto) --go-vtproto_out=paths=source_relative:. \
		--go-vtproto_opt=features=marshal+unmarshal+size+pool,pool=$(PEERPB).Message,pool=$(PEERPB).Entry \
		internal/net/peer/peerpb/peer.proto

# Picket beside etcd and Redis Cluster; see compare/README.md. Flags go in ARGS.
compare: build
	go -C compare build -o ../bin/etcd go.etcd.io/etcd/server/v3
	go -C compare run . $(ARGS)

# The yardstick of the main job; see bench/limit/run.py.
limit:
	go -C bench/limit build -o ../../bin/limit

# Each line names a Debian package, after a command that fails without it.
MISSING = $(strip \
	$(shell command -v gcc >/dev/null || echo gcc libc6-dev) \
	$(shell command -v redis-server >/dev/null || echo redis-server) \
	$(shell command -v redis-cli >/dev/null || echo redis-tools) \
	$(shell /usr/bin/python3 -c 'import redis' 2>/dev/null || echo python3-redis) \
	$(shell /usr/bin/python3 -c 'import pyflakes' 2>/dev/null || echo python3-pyflakes) \
	$(shell /usr/bin/python3 -c 'import mypy' 2>/dev/null || echo python3-mypy) \
	$(shell /usr/bin/python3 -c 'import setuptools, wheel, pip' 2>/dev/null || echo python3-pip python3-setuptools python3-wheel) \
	$(shell command -v shellcheck >/dev/null || echo shellcheck) \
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
	rm -rf bin ci-logs dist test/clients/node_modules
