package wire

// Restore makes a [Declaration] one step of a restore. Its machines are entries of a backup's listing, which are
// joined with what the archive has: nothing carries over between terms, and the wider limit, the earlier start, since
// and end count.
type Restore struct {
	// Coverage says what the backup knew. It is empty in the backup's own archive, which knows all that already.
	Coverage []Coverage `json:"coverage,omitempty"`
	// Foreign says that nothing shows the backup to be of an archive that was restored here before.
	Foreign bool `json:"foreign,omitempty"`
	// Finished says that all the backup's machines are declared. Until then, no time of a new history is known.
	Finished bool `json:"finished,omitempty"`
	// Identities adds to [Listing.Identities], for machines of this declaration.
	Identities map[string][]string `json:"identities,omitempty"`
	// Renamed gives new names to retired machines, by their present ones.
	Renamed map[string]string `json:"renamed,omitempty"`
	// Terms says how the backup's terms find the archive's. By default that is by their numbers.
	Terms TermMatch `json:"terms,omitempty"`
	// Try changes nothing, and only tells whether the step would be refused.
	Try bool `json:"try,omitzero"`
	// Refit, for one machine, repeats the resets that the backup brings. It is refused if that would hide a reading, apart
	// from those that they have dropped and that still lie ahead.
	Refit bool `json:"refit,omitzero"`
	// Drop, with Refit, says that all the readings in the time of the dropped ones are those, and not a producer's.
	Drop bool `json:"drop,omitzero"`
	// Follows, with Refit, makes the archive's machine the terms after the backup's. They begin with its first reading, and
	// if it has none, no earlier than this time.
	Follows int64 `json:"follows,omitzero"`
}

// TermMatch is a way in which a backup's terms find the archive's. In both, those with the same since are one, and so are
// those with the same number that are alike and overlap. Numbers rise where that makes room.
type TermMatch string

const (
	// TermsAgree refuses two terms with one number that are not one.
	TermsAgree TermMatch = "agree"
	// TermsByTime puts them in order.
	TermsByTime TermMatch = "by_time"
)

// Coverage is the time for which all the machines of one history are known. A history is that of an archive, and of
// those that took its place.
type Coverage struct {
	Archives []string `json:"archives,omitempty"`
	Spans    []Span   `json:"spans,omitempty"`
	// Newest is the latest backup of the history whose machines were all declared.
	Newest Backup `json:"newest,omitzero"`
}

// Backup says that an archive had a backup's machines and no others when that began. Any that it had before, and the
// backup lacks, had ended by the horizon.
type Backup struct {
	Archive string `json:"archive"`
	Horizon int64  `json:"horizon"`
	Began   int64  `json:"began"`
	// Corrections says that the backup has its machines' resets and take-backs.
	Corrections bool `json:"corrections,omitzero"`
}
