package backup

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// Header describes a backup.
type Header struct {
	// Began is when the backup began. It holds all that was saved by then.
	Began    int64 `json:"began"`
	Machines int64 `json:"machines"`
	Sources  int64 `json:"sources"`
	// Covered is the time for which the archive knew all its machines: from its horizon on, less
	// what a restore had left forgotten.
	Covered []wire.Span `json:"covered"`
	// Horizons has those of the streams that had expired sooner. Their earlier time is restored as a hole.
	Horizons wire.Horizons `json:"horizons,omitempty"`
	// Archives has the id of the archive, and then those of the ones that were restored into it.
	Archives []string `json:"archives"`
	// Histories is Covered for each of the histories that were merged in the archive, if there are several.
	Histories []wire.Coverage `json:"histories,omitempty"`
	// Identities is [wire.Listing.Identities].
	Identities map[string][]string `json:"identities,omitempty"`
	// Waiting says that the sources have their tails of the time in which readings wait. Only then is the rest of
	// that time known to be closed.
	Waiting bool `json:"waiting,omitempty"`
	// PausesMeant says that the terms which shorten a hold and have no former hold were declared so. Otherwise they
	// come from an archive that kept none, and their pauses may be false.
	PausesMeant bool `json:"pauses_meant,omitempty"`
	// Corrections says that the machines have their lists of corrections, and so every reset and take-back since the
	// first backup that says so.
	Corrections bool `json:"corrections,omitempty"`
	// Refused and Waits are those of [wire.Cluster].
	Refused []wire.Refused `json:"refused,omitempty"`
	Waits   []wire.Wait    `json:"waits,omitempty"`
	// Tokens have their hashes. Those that were revoked expire at [revokedAt].
	Tokens []client.Token `json:"tokens,omitempty"`
}

// format returns the oldest that can hold the backup, so that nodes which go back during an upgrade can restore it.
func (h *Header) format() uint32 {
	if h.Corrections {
		return version
	}
	return 2
}

// ReadHeader reads the beginning of a backup.
func ReadHeader(in io.Reader) (Header, error) {
	r, err := newFileReader(in)
	if err != nil {
		return Header{}, err
	}
	return r.header, nil
}

// Continues tells whether the backup, of an archive with some lineage, is of the archive of another, or of one into which
// that was restored. It does so too if the other has no machines. If that names no archive, this one must have been in
// use at its time, or have been restored.
func (h *Header) Continues(other *Header, lineage wire.Lineage) bool {
	if other.Machines == 0 || other.archive() != "" {
		return other.Machines == 0 || slices.Contains(h.Archives, other.archive())
	}
	return h.Machines > 0 && (lineage.FirstDeclared < other.Began || len(lineage.Histories) > 0)
}

// SameArchive tells whether both backups name one archive.
func (h *Header) SameArchive(other *Header) bool { return h.archive() == other.archive() }

// archive returns the id of the backup's archive. The first version's have none.
func (h *Header) archive() string {
	if len(h.Archives) == 0 {
		return ""
	}
	return h.Archives[0]
}

func (h *Header) backup() wire.Backup {
	b := wire.Backup{Archive: h.archive(), Began: h.Began, Corrections: h.Corrections}
	if len(h.Covered) > 0 {
		b.Horizon = h.Covered[0].From
	}
	return b
}

func (h *Header) coverage() []wire.Coverage {
	if len(h.Histories) > 0 {
		return slices.Clone(h.Histories)
	}
	return []wire.Coverage{{Archives: h.Archives, Spans: h.Covered}}
}

// describe fills in whose history a cluster holds, and for which time from the horizons of a later state on.
func (h *Header) describe(cluster, later *client.Cluster) error {
	lineage, horizon := cluster.Lineage, later.Horizon
	h.Horizons, h.Refused, h.Waits = later.Horizons, cluster.Refused, cluster.Waits
	if lineage.ID != "" {
		h.Archives = append([]string{lineage.ID}, lineage.RestoredFrom...)
	}
	h.Covered = covered(horizon, h.Began, cluster.Forgotten)
	for _, history := range lineage.Histories {
		if len(history.Spans) == 0 {
			return errors.New("a restore into this archive has yet to declare some of its machines: finish that first")
		}
		var lacking []wire.Span
		var from int64
		for _, span := range history.Spans {
			lacking, from = append(lacking, wire.Span{From: from, To: span.From}), span.To
		}
		if len(lineage.Histories) > 1 {
			h.Histories = append(h.Histories, wire.Coverage{Archives: history.Archives, Spans: covered(horizon, h.Began, lacking)})
		}
	}
	return nil
}

// describeListing fills in what follows from the machines of a cluster.
func (h *Header) describeListing(listing *client.Listing, cluster *client.Cluster) {
	lives := livesOf(listing.Machines)
	h.Machines, h.Sources = int64(len(byMachine(listing.Machines))), int64(len(lives))
	h.Identities, h.Corrections = listing.Identities, cluster.Corrections
	h.Waiting = !maps.Equal(lives, sourceLives(listing.Machines, false))
	h.PausesMeant = len(lackingFormerHolds(listing.Machines)) > 0
}

// covered returns the time from one instant to another, less some spans that are in order.
func covered(from, to int64, forgotten []wire.Span) (spans []wire.Span) {
	for _, f := range forgotten {
		if from < f.From {
			spans = append(spans, wire.Span{From: from, To: f.From})
		}
		from = max(from, f.To)
	}
	return append(spans, wire.Span{From: from, To: max(to, from+1)})
}
