# One broken download ended a restore, which then advised an earlier cut

Scripts: `boards_restore_gives_up_on_one_broken_download`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on boards, the feed and backups.
- **How it showed.** S3 ended one answer halfway. The restore exited at once, and if the file was a cut, it offered `--to` as for damage.
- **Cause.** S3's client retries only until an answer's headers. Only the filling of a chain tried again after that.
- **Fix.** Each download goes on from the byte at which it broke, and a broken listing starts again. A failure of S3 no longer brings the advice to give up cuts.
- **Test.** `TestAnAnswerThatBreaksHalfwayIsAskedForAgain` and `TestAFailingStorageIsNoReasonToGiveUpCuts` in `internal/tools/backup`.
- **Cost.** It gives up after eight broken answers in a row that bring no byte, so a server that always stalls takes eight times as long to be given up.
