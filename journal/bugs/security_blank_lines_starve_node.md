# Blank lines escaped the fair shares

Script: `security_blank_lines_starve_node`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** 600 connections that sent only line breaks made another client's writes end INDOUBT.
- **Cause.** Only requests and replies counted as work, so such a task never gave way.
- **Fix.** Each read of the socket counts by its bytes.
- **Test.** `TestInputWithNoRequestsUsesUpTheSlice` in `internal/server/pipeline`.
- **Cost.** None.
