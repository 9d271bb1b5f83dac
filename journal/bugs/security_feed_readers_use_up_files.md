# Each reader of a scan or the feed kept a socket and its last page

Scripts: `security_feed_readers_use_up_files`, `security_idle_feed_readers_memory`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** 2,000 readers of a chain on other nodes used up a node's open files, and it exited. 600 idle ones held 1.9 GB.
- **Cause.** Each session had a link of its own to the other node, with a buffer that had grown, for as long as it lived.
- **Fix.** A node has one small pool of such links, which close when idle. A page's buffer goes with the page.
- **Test.** `TestIdleScannersKeepNoPageAndNoSocket` in `internal/server`.
- **Cost.** A buffer is made for each page that another node serves.
