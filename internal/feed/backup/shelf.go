package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
	"github.com/lacuna-archive/lacuna/wire"
)

// Shelf is a folder or a bucket of nights: backups that share what they have in common. No object ever gets other contents.
type Shelf struct{ objects.Store }

// Night is one backup on a shelf.
type Night struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	// Serial is greater than that of every night that was finished when this one began. So no clock decides which is the last.
	Serial int64 `json:"serial"`
	// Began, Archives and Machines are those of its [Header].
	Began    int64    `json:"began"`
	Archives []string `json:"archives"`
	Machines int64    `json:"machines"`
	// Series and Break are those of [wire.Cluster], from before its readings were read.
	Series string `json:"series,omitempty"`
	Break  int64  `json:"break,omitempty"`
	// Restored has when the newest backup of each earlier archive began, of those that were restored on the way to this one.
	Restored map[string]int64 `json:"restored,omitempty"`
	// Damaged names the objects of earlier nights that it has had to replace, in order.
	Damaged []string `json:"damaged,omitempty"`
	// Mended names the objects that it has found damaged, and has written again in their places.
	Mended []string `json:"mended,omitempty"`
	// Twins says that each of its indexes has a second copy.
	Twins bool `json:"twins,omitempty"`
	// Unvouched says that a restore into the archive may not have been finished.
	Unvouched bool  `json:"unvouched,omitempty"`
	Tokens    int   `json:"tokens,omitempty"`
	Sources   int64 `json:"sources"`
	Readings  int64 `json:"readings"`
	// Bytes is the size of all that it needs, and Added that of what it wrote.
	Bytes    int64 `json:"bytes"`
	Added    int64 `json:"added"`
	Contents ref   `json:"contents"`
}

const nightFormat = 1

func (n *Night) header() *Header {
	return &Header{Began: n.Began, Archives: n.Archives, Machines: n.Machines}
}

// precedesBreak tells whether the archive may have gone back to old disks since the night.
func (n *Night) precedesBreak(cluster *wire.Cluster) bool {
	return n.Series != cluster.Series || n.Break != cluster.Break
}

// goesOnFrom tells whether the night is of an earlier one's archive, which has had no break in between.
func (n *Night) goesOnFrom(earlier *Night) bool {
	return n.header().SameArchive(earlier.header()) && n.Break != 0 && n.Break == earlier.Break && n.Series == earlier.Series
}

// ref is an object as it was written.
type ref struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	Sum  string `json:"sum"`
}

func sumOf(packed []byte) string {
	sum := sha256.Sum256(packed)
	return hex.EncodeToString(sum[:16])
}

// Each night has a root in rootFolder. While a backup runs it has a claim there, which is a copy of the root that it builds on.
const (
	rootFolder, indexFolder, dataFolder = "nights", "index", "data"
	rootSuffix, claimSuffix             = ".night", ".begun"
)

func rootName(night string) string  { return rootFolder + "/" + night + rootSuffix }
func claimName(night string) string { return rootFolder + "/" + night + claimSuffix }

// A night's name is its time and some random letters. Every object's name has that of the night that wrote it.
const nameLayout = "2006-01-02T150405Z"

var ownName = regexp.MustCompile(`^(?:nights|index|data/\d{4}-\d\d-\d\d)/(\d{4}-\d\d-\d\dT\d{6}Z-[a-z2-7]{8})(\.night|\.begun|-\d+(?:\.twin)?)(\.tmp)?$`)

// writerOf returns the night that wrote an object, or "" if it is a stranger's, such as that of a shelf within this one.
func writerOf(object string) string {
	if found := ownName.FindStringSubmatch(object); found != nil {
		return found[1]
	}
	return ""
}

// Damage is an object that is not as it was written.
type Damage struct{ Object, Problem string }

func (d *Damage) Error() string { return d.Object + " " + d.Problem }

const isMissing, isDamaged, isUnreadable = "is missing", "is damaged", "cannot be read"

// mayPass tells whether the object may be sound after all.
func (d *Damage) mayPass() bool { return strings.HasPrefix(d.Problem, isUnreadable) }

func isDamage(err error) bool { return errors.As(err, new(*Damage)) }

// checkListed looks for an object among some sizes.
func (r ref) checkListed(sizes map[string]int64) error {
	size, found := sizes[r.Name]
	if !found {
		return &Damage{r.Name, isMissing}
	}
	return r.checkSize(size)
}

func (r ref) checkSize(size int64) error {
	if size != r.Size {
		return &Damage{r.Name, fmt.Sprintf("has %d bytes in place of %d", size, r.Size)}
	}
	return nil
}

// read returns an object, or its [Damage] if the store has lost it.
func (s Shelf) read(ctx context.Context, name string) ([]byte, error) {
	packed, err := s.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &Damage{name, isMissing}
	} else if unreadable, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, &Damage{name, fmt.Sprintf("%s (%v)", isUnreadable, unreadable.Err)}
	}
	return packed, err
}

// get returns an object, still packed.
func (s Shelf) get(ctx context.Context, r ref) ([]byte, error) {
	packed, err := s.read(ctx, r.Name)
	if err == nil && sumOf(packed) != r.Sum {
		return nil, cmp.Or[error](r.checkSize(int64(len(packed))), &Damage{r.Name, isDamaged})
	}
	return packed, err
}

// getJSON reads an index.
func getJSON[T any](ctx context.Context, s Shelf, r ref) (*T, error) {
	packed, err := s.getIndex(ctx, r)
	if err != nil {
		return nil, err
	}
	v := new(T)
	return v, unpackJSON(packed, v)
}

// getRoot reads a claim, or a root from either copy. A root that is missing has been pruned.
func (s Shelf) getRoot(ctx context.Context, name string) (Night, error) {
	night, err := s.readRoot(ctx, name)
	if damage, ok := errors.AsType[*Damage](err); ok && damage.Problem != isMissing && strings.HasSuffix(name, rootSuffix) {
		if twin, twinErr := s.readRoot(ctx, rootTwinName(writerOf(name))); !isDamage(twinErr) {
			return twin, twinErr
		}
	}
	return night, err
}

// readRoot reads one copy of a root, or a claim. Those have only the checksum of their packing.
func (s Shelf) readRoot(ctx context.Context, name string) (night Night, _ error) {
	packed, err := s.read(ctx, name)
	if err != nil {
		return night, err
	}
	text, err := unpack(packed)
	switch {
	case err != nil || json.Unmarshal(text, &night) != nil:
		return night, &Damage{name, isDamaged}
	case night.Format > nightFormat:
		return night, fmt.Errorf("%s is of format %d, and this program reads up to format %d: use a newer lacuna", name, night.Format, nightFormat)
	case !strings.HasSuffix(name, claimSuffix) && writerOf(name) != night.Name:
		return night, &Damage{name, "is a copy of another night"}
	}
	return night, nil
}

// Nights is what a shelf has.
type Nights struct {
	// Finished is in order, the oldest first.
	Finished []Night
	// Unreadable has the roots of the other finished nights.
	Unreadable []*Damage
	// Unfinished names the backups that are running, or were killed.
	Unfinished []string

	roots map[string]int64
}

// listRoots returns the sizes of roots and claims.
func (s Shelf) listRoots(ctx context.Context) (map[string]int64, error) {
	roots, err := s.List(ctx, rootFolder)
	maps.DeleteFunc(roots, func(name string, _ int64) bool { return writerOf(name) == "" })
	return roots, err
}

// Nights reads only the roots. One that is missing counts as pruned only if it is no longer listed either.
func (s Shelf) Nights(ctx context.Context) (all Nights, _ error) {
	for {
		roots, err := s.listRoots(ctx)
		if err != nil || all.roots != nil && maps.Equal(roots, all.roots) {
			return all, err
		}
		all, err = s.readRoots(ctx, roots)
		if err != nil || !slices.ContainsFunc(all.Unreadable, func(d *Damage) bool { return d.Problem == isMissing }) {
			return all, err
		}
	}
}

func (s Shelf) readRoots(ctx context.Context, roots map[string]int64) (all Nights, err error) {
	all.roots = roots
	var names []string
	for _, name := range slices.Sorted(maps.Keys(all.roots)) {
		night := writerOf(name)
		_, finished := all.roots[rootName(night)]
		if name == rootName(night) {
			names = append(names, name)
		} else if name == claimName(night) && !finished {
			all.Unfinished = append(all.Unfinished, night)
		}
	}
	nights, damage := make([]Night, len(names)), make([]*Damage, len(names))
	err = inParallel(ctx, len(names), func(ctx context.Context, i int) (err error) {
		nights[i], err = s.getRoot(ctx, names[i])
		if errors.As(err, &damage[i]) {
			return nil
		}
		return err
	})
	for i, night := range nights {
		if damage[i] == nil {
			all.Finished = append(all.Finished, night)
		} else {
			all.Unreadable = append(all.Unreadable, damage[i])
		}
	}
	slices.SortStableFunc(all.Finished, func(a, b Night) int { return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Began, b.Began)) })
	return all, err
}

// Pick returns the last night whose name begins in some way. It passes over no later one for being unreadable.
func (all Nights) Pick(beginning string) (Night, error) {
	var last Night
	for _, night := range all.Finished {
		if strings.HasPrefix(night.Name, beginning) {
			last = night
		}
	}
	for _, damage := range all.Unreadable {
		if name := writerOf(damage.Object); strings.HasPrefix(name, beginning) && name[:len(nameLayout)] >= last.Name[:min(len(last.Name), len(nameLayout))] {
			return last, fmt.Errorf("%w: choose another night with --night", damage)
		}
	}
	switch {
	case len(all.Finished) == 0:
		return last, errors.New("it has no finished backup")
	case last.Name == "":
		return last, fmt.Errorf("no night's name begins with %q: see lacuna backups list", beginning)
	}
	return last, nil
}

// inParallel calls do with each number below n, until one call fails.
func inParallel(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := 0; i < n && running.Err() == nil; i++ {
		group.Go(func() error { return do(running, i) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
