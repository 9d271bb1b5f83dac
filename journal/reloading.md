# Changing secrets while running, and finding `picket dev`

**Decision.** SIGHUP reads the credentials and users again. It closes exactly the connections that the new files would not have let in:
those of a user whose line changed, and those that rest on a CA that is no longer trusted.

**Problem.** Every change of a password or certificate was a rolling restart, and replacing the CA was three.

## Options (reasoned; only the chosen ones were built)

| Question | Chosen | Not chosen |
|---|---|---|
| When to reload | On a signal | Watching the files: a certificate and its key are two files, and the operator knows when both are there |
| A removed user | Each user has a context, which a reload cancels, and a connection waits on it. A login that races with the reload is closed too | Checking at each request, which every read would pay for. Walking the connections, which misses a login in progress |
| Connections between servers | Each remembers the CA that vouched for it, and closes when that is dropped | Leaving them: they last for months, so a stolen key would never be shut out. Closing all at each SIGHUP: log rotation would break every link |
| Finding `picket dev` | A locked file in the user's cache folder | Default ports: that misses `--port` and `--tls`, and could reach a real cluster through a tunnel. A process ID, which is reused |

## Measured

`TestReloadUnderLoad` changes the users and goes through the CA's three steps on eight processes, while 32 players write and read. No request fails.
Dropping the old CA breaks every link between the servers once, since all were made under it. That has not been timed at peak load.

## What was nearly missed

- The cache of login verdicts would have let a removed user back in. Its key now includes the user's line.
- systemd's `LoadCredential` copies the files at the start, so a reload would have read the old ones. The units now read them in place.
- A node that starts itself again after damage kept SIGHUP ignored through the exec. A handler does not last through one, so it now ignores the signal first.
- macOS compiled without cgo, but a Mac builds with it, and `malloc_trim` was a weak symbol, which Apple's linker is known to refuse. It is now compiled only for glibc. No Mac has confirmed either.
