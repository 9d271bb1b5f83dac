# An archive of the release before fell silent at `picket upgrade`

Scripts: `backup_upgrade_silences_archive`. **Fixed.**

- **Found by** independent testing of the upgrade from `283f004` to format 7.
- **How it showed.** It stayed up, stored nothing more, and did not say why.
- **Cause.** Nodes refused every caller that did not know the cluster's format, though format 7 changes nothing that a command reads or sends.
- **Fix.** A command need only know `format.Backups`, which is 6. The steps for a new release name the archive.
- **Test.** `TestAnArchiveGoesOnThroughAnUpgrade` in `internal/net/peer`.
- **Cost.** Whoever changes the rows or their stream must raise `format.Backups`.
