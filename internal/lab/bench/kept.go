package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// kept is the folder of a stopped cluster that is loaded once. Runs use copies, so each finds the same archive,
// whatever earlier runs and other programs wrote.
type kept string

// keptNote is written beside the folder when its load has ended.
type keptNote struct {
	Size
	Fingerprint uint64
}

func (k kept) notePath() string { return string(k) + ".json" }

// note returns the zero note if no load has ended.
func (k kept) note() (note keptNote, err error) {
	text, err := os.ReadFile(k.notePath())
	if errors.Is(err, fs.ErrNotExist) {
		return note, nil
	} else if err != nil {
		return note, err
	}
	if err := json.Unmarshal(text, &note); err != nil {
		return note, fmt.Errorf("%s: %w", k.notePath(), err)
	}
	return note, nil
}

func (k kept) seal(size Size) error {
	fingerprint, err := k.fingerprint()
	if err != nil {
		return err
	}
	text, err := json.Marshal(keptNote{size, fingerprint})
	if err != nil {
		return err
	}
	return os.WriteFile(k.notePath(), text, 0o644)
}

// awaitMerges waits until each past day is one part, as in an archive that has grown by itself, or until nodes stop
// merging. Those of earlier programs begin only after an hour.
func (k kept) awaitMerges(ctx context.Context) error {
	const patience = 150 * time.Second
	for fewest, fell := math.MaxInt, time.Now(); time.Since(fell) < patience; {
		paths, err := fs.Glob(os.DirFS(string(k)), "*/replica/shards/*/*.part")
		if err != nil {
			return err
		}
		days, extra := map[string]bool{}, 0
		today := fmt.Sprint(time.Now().UnixMilli()/sim.Day + 1)
		for _, path := range paths {
			day := path[:strings.LastIndexByte(path, '-')]
			if days[day] && filepath.Base(day) != today {
				extra++
			}
			days[day] = true
		}
		if extra == 0 {
			break
		} else if extra < fewest {
			fewest, fell = extra, time.Now()
		}
		if err := sleep.For(ctx, time.Second); err != nil {
			return err
		}
	}
	return nil
}

// fingerprint changes when any file is written.
func (k kept) fingerprint() (uint64, error) {
	hash := xxh3.New()
	err := eachFile(string(k), func(_ string, info fs.FileInfo) error {
		_, err := fmt.Fprintln(hash, info.Name(), info.Size(), info.ModTime().UnixNano())
		return err
	})
	return hash.Sum64(), err
}

// copyTo copies the cluster into an empty folder. Parts, which are nearly all of it and never change, are only linked.
func (k kept) copyTo(dir string) error {
	note, errNote := k.note()
	fingerprint, err := k.fingerprint()
	if err := errors.Join(errNote, err); err != nil {
		return err
	}
	if fingerprint != note.Fingerprint {
		return fmt.Errorf("%s has changed since it was loaded; delete it and %s, to load it again", k, k.notePath())
	}
	return fs.WalkDir(os.DirFS(string(k)), ".", func(name string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(string(k), name), filepath.Join(dir, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case filepath.Ext(name) == ".part":
			return os.Link(from, to)
		}
		content, err := os.ReadFile(from)
		if err != nil {
			return err
		}
		return os.WriteFile(to, content, 0o600)
	})
}

func eachFile(dir string, do func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		return do(path, info)
	})
}

// bytesIn adds up the files in a folder that nothing is writing to.
func bytesIn(dir string) (total int64, err error) {
	err = eachFile(dir, func(_ string, info fs.FileInfo) error {
		total += info.Size()
		return nil
	})
	return total, err
}
