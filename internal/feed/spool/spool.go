// Package spool keeps numbered readings on disk until an archive has saved them.
//
// A reading and the counter that numbered it become durable in one transaction, before the
// reading is sent. [Spool.Forward] declares the sources, proves their numbering where it is in
// doubt, and sends the newest readings ahead of the backlog.
package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Config describes a spool and the sources that use it.
type Config struct {
	Dir string
	// Limit is the most bytes of readings to keep. Beyond it the oldest are dropped.
	Limit int64
	Site  string
	// Labels go to each machine that the spool declares.
	Labels map[string]string
	// Limits holds the least and greatest value of each metric, where they are known.
	Limits map[string]Limits
	Log    *slog.Logger
}

// Limits bounds the values of a metric. A nil side is infinite.
type Limits struct{ Min, Max *client.Float }

// MaxSources is the most sources that a spool numbers.
const MaxSources = 1_000_000

const (
	fileName      = "spool.db"
	formatVersion = "1"
	// batchOverhead is roughly what the database adds to each batch.
	batchOverhead = 32
)

var metaBucket, sourceBucket, batchBucket = []byte("meta"), []byte("sources"), []byte("batches")

// Spool is safe for concurrent use.
type Spool struct {
	cfg Config
	db  *bolt.DB

	mu      sync.Mutex
	sources []*Source // by id
	byName  map[name]*Source
	size    int64
	dropped int64
	// changed is closed, and replaced, whenever a sender may have something new to do.
	changed chan struct{}
	// unsettled holds the sources that are not declared yet, or have claims to prove.
	unsettled map[*Source]bool
	// Batches are keyed by a growing id. Those from liveFrom on belong to the live lane. The
	// backlog lane sweeps over the others, and has got to sweptTo in the sweep begun at sweptAt.
	nextID, liveFrom, sweptTo uint64
	sweptAt                   time.Time
	lent                      map[uint64]bool

	warnFull, warnRefused, warnDropped, warnLink, warnEarly rate.Sometimes
}

type name struct{ machine, metric string }

// Open opens the spool in a folder, or makes one. Only one process can have it open.
func Open(cfg Config) (*Spool, error) {
	if err := vfs.OS.MkdirAll(cfg.Dir); err != nil {
		return nil, fmt.Errorf("making the spool: %w: name a folder that this user can write with --spool", err)
	}
	s := &Spool{
		cfg: cfg, byName: map[name]*Source{}, unsettled: map[*Source]bool{}, lent: map[uint64]bool{},
		changed: make(chan struct{}),
	}
	for _, warn := range []*rate.Sometimes{&s.warnFull, &s.warnRefused, &s.warnDropped, &s.warnLink} {
		warn.Interval = time.Minute
	}
	s.warnEarly.Interval = 24 * time.Hour
	err := s.load()
	if err == nil {
		return s, vfs.OS.SyncDir(cfg.Dir)
	}
	if s.db != nil {
		s.db.Close()
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another process is using the spool in %s: stop it, or give this one its own --spool", cfg.Dir)
	}
	return nil, fmt.Errorf("opening the spool in %s: %w: if it is damaged, move the folder away; its unsent readings will show as unknown", cfg.Dir, err)
}

func (s *Spool) load() (err error) {
	// The database answers damaged pages with a panic or a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("%v", fault)
		}
	}()
	options := &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType}
	if s.db, err = bolt.Open(filepath.Join(s.cfg.Dir, fileName), 0o600, options); err != nil {
		return err
	}
	return s.db.Update(func(tx *bolt.Tx) error {
		for _, bucket := range [][]byte{metaBucket, sourceBucket, batchBucket} {
			if _, err := tx.CreateBucketIfNotExists(bucket); err != nil {
				return err
			}
		}
		meta := tx.Bucket(metaBucket)
		if found := meta.Get([]byte("format")); found != nil && string(found) != formatVersion {
			return fmt.Errorf("it has format %.20q, and this program reads format %s", found, formatVersion)
		}
		err := tx.Bucket(sourceBucket).ForEach(func(_, record []byte) error {
			source, err := decodeSource(record)
			if err == nil {
				s.register(source)
			}
			return err
		})
		if err != nil {
			return err
		}
		batches := tx.Bucket(batchBucket).Cursor()
		for key, batch := batches.First(); key != nil; key, batch = batches.Next() {
			s.size += int64(len(batch)) + batchOverhead
			s.nextID = binary.BigEndian.Uint64(key) + 1
		}
		s.liveFrom = s.nextID
		return errors.Join(meta.Put([]byte("format"), []byte(formatVersion)), s.checkStamp(tx))
	})
}

func (s *Spool) register(source *Source) {
	source.id = uint64(len(s.sources))
	s.sources = append(s.sources, source)
	s.byName[name{source.Machine, source.Metric}] = source
	s.unsettled[source] = true
}

// Close releases the spool. Forward must have returned.
func (s *Spool) Close() error { return s.db.Close() }

// Status tells how many bytes wait to be saved, and how many readings this process has given up.
func (s *Spool) Status() (waiting, dropped int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size, s.dropped
}

func (s *Spool) wake() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func key(id uint64) []byte { return binary.BigEndian.AppendUint64(nil, id) }
