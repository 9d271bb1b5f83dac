name: CI
on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  linux:
    runs-on: ubuntu-24.04
    # The tests mount disks and drop packets, which takes root, and Ubuntu's own chromium is a snap.
    container:
      image: golang:1.26-bookworm
      options: --privileged
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: .ci/run
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: ci-logs
          path: ci-logs/

  macos:
    runs-on: macos-15
    timeout-minutes: 20
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
      - name: picket dev starts, and gives right answers
        run: |
          go build -o bin/ ./cmd/picket
          bin/picket dev --chains 32 &
          dev=$!
          for _ in $(seq 60); do bin/picket status && break; sleep 1; done
          bin/picket bench --players 100 --rate 500 --duration 5s
          kill "$dev"
          wait "$dev"

  compose:
    runs-on: ubuntu-24.04
    timeout-minutes: 20
    steps:
      - uses: actions/checkout@v4
      - run: docker compose -f deploy/compose.yml up --build --detach
      - run: docker compose -f deploy/compose.yml run --rm picket status --wait 5m
