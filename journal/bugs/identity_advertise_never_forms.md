# The new checks of identity refused addresses that were only spelled otherwise

Scripts: `identity_advertise_never_forms`, `identity_advertise_nodes_never_join`. **Fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** With `--peers` by IP and `--advertise` by name, empty managers refused each other for ever, and so did new nodes their managers. No release had this.
- **Cause.** A manager learned who answers at a peer's address only from a note that was taken, and each waited for the other to take one first. A new node compared addresses as text.
- **Fix.** That refusal names its process too. A new node joins once most of its managers name one cluster, and a command resolves names before it calls an address stale.
- **Test.** `TestManagersThatSpellTheirAddressesOtherwiseLetEachOtherIn` in `internal/manager`, and `TestAddressesMayBeSpelledOtherwise` in `internal/net/control`.
- **Cost.** With such spellings, a new node waits until most managers run.
