# A reload took a certificate that no client could use

Scripts: `security_reload_takes_unusable_certificate`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on security.
- **How it showed.** It lacked the address of the node, which logged that it had reloaded.
- **Cause.** Neither the host nor the serverAuth usage was checked.
- **Fix.** A server gives up no certificate that is good for its advertised host for one that is not.
- **Test.** `TestAReloadKeepsACertificateThatWorks` in `internal/net/transport`.
- **Cost.** None.
