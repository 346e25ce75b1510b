package ingest

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Consecutive numbers say that nothing was taken between two readings. Beyond the hold, that says that the machine
// was off, and it cannot be taken back. So what a producer believed is compared with the inventory before anything is
// saved. That is also how it learns of a new term, or of an archive that has lost its declarations.

func (r *resolver) isForThisArchive(i int) bool {
	if meant := r.write.Archive; meant != "" && meant != r.snapshot.ID {
		return r.refuse(i, wire.CodeOutdated,
			"this is archive %s, not %.64q: declare the machines again, and send the write for this one", r.snapshot.ID, meant)
	}
	return true
}

func (r *resolver) knowsLatestTerm(i int, latest *catalog.Machine) bool {
	if term := r.belief.Term; term != 0 && term != latest.Term() {
		return r.doubt(i, wire.CodeOutdated,
			"the latest term of machine %q is %d, not %d: list the machine, and send the fact again", latest.Name, latest.Term(), term)
	}
	return true
}

// file gives a valid fact to its source, so that it claims no pause that its producer did not mean.
func (r *resolver) file(i int, source catalog.Source, f *model.Fact) {
	if site := source.Machine.Site; site != r.site && !r.request.MayWrite(site) {
		if r.foreign == nil {
			r.foreign = map[model.SourceID]bool{}
		}
		r.foreign[source.ID] = true
	}
	if !r.stands(i, source, f) || !r.takesScrapes(i, source, f) {
		return
	}
	meant := int64(r.belief.Hold)
	if source.Hold != 0 && meant > source.Hold {
		r.doubt(i, wire.CodeOutdated, "the hold at time %s is %v, not %v: begin an epoch after each longer step, and give that hold",
			stamp(f.Time), wire.Duration(source.Hold), r.belief.Hold)
		refused := &r.refused[len(r.refused)-1]
		refused.hold, refused.since = source.Hold, source.Start
		return
	}
	if meant == 0 && source.Hold != 0 && source.Machine.HasAgent() {
		r.checkOldAgent(source)
	}
	if meant == 0 && source.HoldShortened() {
		r.checkUnstated(source, f)
	}
	if r.offersPause && !r.takesOfferedPause(i, source, f) {
		return
	}
	if r.mayBeVoided {
		r.noteVoided(i, source, f)
	}
	r.split.add(source.Machine.Shard, i, f)
}
