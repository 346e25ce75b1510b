package inventory

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/wire"
)

type storedRecovery struct {
	Histories   []storedHistory
	Unconfirmed []storedSpan
}

type storedHistory struct {
	Archives []string
	Spans    []storedSpan
	Newest   storedBackup
}

type storedBackup struct {
	Archive        string
	Horizon, Began int64
	Corrections    bool
}

func storeRecovery(r catalog.Recovery) storedRecovery {
	return storedRecovery{
		Unconfirmed: each(r.Unconfirmed, storeWireSpan),
		Histories: each(r.Histories, func(h wire.Coverage) storedHistory {
			return storedHistory{Archives: h.Archives, Spans: each(h.Spans, storeWireSpan), Newest: storedBackup(h.Newest)}
		}),
	}
}

func (r storedRecovery) load() catalog.Recovery {
	return catalog.Recovery{
		Unconfirmed: each(r.Unconfirmed, storedSpan.loadWire),
		Histories: each(r.Histories, func(h storedHistory) wire.Coverage {
			return wire.Coverage{Archives: h.Archives, Spans: each(h.Spans, storedSpan.loadWire), Newest: wire.Backup(h.Newest)}
		}),
	}
}

type storedWaiting struct {
	Waits       []storedWait
	NoRestoreOf []string
	Refused     []storedRefused
}

type storedRefused struct {
	Site, By, Machine string
	Metrics           []string
	From, To          int64
}

type storedWait struct{ Archive, Site string }

func storeWaiting(w catalog.Waiting) storedWaiting {
	return storedWaiting{
		Waits: each(w.Waits, func(w wire.Wait) storedWait { return storedWait(w) }), NoRestoreOf: w.NoRestoreOf,
		Refused: each(w.Refused, func(r wire.Refused) storedRefused { return storedRefused(r) }),
	}
}

func (w storedWaiting) load() catalog.Waiting {
	return catalog.Waiting{
		Waits: each(w.Waits, func(w storedWait) wire.Wait { return wire.Wait(w) }), NoRestoreOf: w.NoRestoreOf,
		Refused: each(w.Refused, func(r storedRefused) wire.Refused { return wire.Refused(r) }),
	}
}
