# A web page could run commands on a node with no password

Script: `security_web_page_runs_commands`. **Fixed.**

- **Found by** a lead from independent testing of `283f004`.
- **How it showed.** The lines in the body of an HTTP POST ran as inline commands.
- **Cause.** Unknown commands only get an error, so the headers were passed over.
- **Fix.** As in Redis, `POST` or `Host:` closes the connection.
- **Test.** `TestAnHTTPRequestRunsNoCommand` in `internal/server`.
- **Cost.** None.
