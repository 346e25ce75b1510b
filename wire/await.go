package wire

// Wait says that producers of a site fed another archive, and declare nothing here until a backup of that one is
// restored, or an administrator says that none will be. Questions that the site could change are refused meanwhile.
type Wait struct {
	// Archive is the [Times.Archive] that they fed.
	Archive string `json:"archive"`
	Site    string `json:"site"`
}

// UnknownArchive stands for the id of an archive that producers of an earlier release fed. Any restore ends a wait for it.
const UnknownArchive = "unknown"

// SharedName is the label that holds a machine's own name, if it was declared under another.
const SharedName = "shared_name"

// StandsFor is the label of a stand-in that holds the name of the machine for which it stands.
const StandsFor = "stands_for"

// Unnamed returns the machine that stands for all those of a site whose names a relay cannot tell.
func Unnamed(site string) string { return "unnamed@" + site }

// LostTerm is the label of a stand-in that has the readings of a lost term. Others take none.
const LostTerm = "lost_term"

// LabelsUnknown is the label of a term or a stand-in whose labels were lost. Its value is their checksum. Questions that go by
// labels are refused at its site, for as long as it lives.
const LabelsUnknown = "lacuna_labels_unknown"

// Mend names the commands that end the wait.
func (w Wait) Mend() string {
	return "restore a backup of that archive with lacuna restore, or, if none will come, " +
		"run lacuna machines vouch --no-restore-of " + w.Archive + " --yes"
}
