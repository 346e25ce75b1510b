package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func salvageOf(file []byte) *Salvage {
	return NewSalvage("file", bytes.NewReader(file), int64(len(file)))
}

// framesOf returns the frames after the header that a reader gives, each as its kind and contents.
func framesOf(in io.Reader) (frames []string, _ error) {
	r, err := newFileReader(in)
	for err == nil {
		var next frame
		next, err = nextFrame(r)
		if next.kind == 0 {
			break
		}
		frames = append(frames, string(next.kind)+string(next.packed))
	}
	return frames, err
}

// framed returns a backup of one machine with further frames of some kinds, and where each frame after the header begins.
func framed(t *testing.T, began int64, kinds string) (_ []byte, starts []int) {
	var out bytes.Buffer
	w, err := newFileWriter(&out, version)
	check(t, errors.Join(err, w.writeJSON(headerFrame, Header{Began: began, Machines: 1, Covered: covered(0, began, nil)})))
	starts = append(starts, out.Len())
	check(t, w.writeJSON(machinesFrame, []client.Machine{{Name: "n1"}}))
	for i, kind := range []byte(kinds) {
		starts = append(starts, out.Len())
		check(t, w.writeJSON(kind, Totals{Sources: int64(i), Readings: began}))
	}
	return out.Bytes(), starts
}

func TestOneDamagedByteOfAFileCostsOneFrame(t *testing.T) {
	const kinds = "RRSNRE"
	whole, starts := framed(t, 1, kinds)
	all, err := framesOf(bytes.NewReader(whole))
	check(t, err)
	for i := range whole {
		for _, mask := range []byte{1 << (i % 8), readingsFrame ^ endsFrame} {
			flipped := bytes.Clone(whole)
			flipped[i] ^= mask
			got, err := framesOf(salvageOf(flipped))
			hit, _ := slices.BinarySearch(starts, i+1)
			if hit--; hit < 1 { // the header or the machines
				if _, _, _, err := salvageOf(flipped).Check(); err == nil && i != len(magic) {
					t.Fatalf("damage at byte %d was passed over", i)
				}
				continue
			}
			want := all[:hit]
			if kind := kinds[hit-1]; kind == readingsFrame || kind == scrapesFrame {
				want = slices.Concat(want, all[hit+1:])
			} else if kind == endFrame && errors.Is(err, ErrCutShort) {
				continue
			}
			if _, _, lost, _ := salvageOf(flipped).Check(); err != nil || !slices.Equal(got, want) || len(lost) != 1 {
				t.Fatalf("damage at byte %d left %d frames of %d, and lost %v: %v", i, len(got), len(want), lost, err)
			}
		}
		if _, _, _, err := salvageOf(whole[:i]).Check(); err == nil {
			t.Fatalf("a cut at byte %d was passed over", i)
		}
	}
}

func TestTheRestOfAnotherBackupIsNotSalvaged(t *testing.T) {
	one, starts := framed(t, 1, "RRRRE")
	other, _ := framed(t, 2, "RRRRE")
	cut := starts[2] + frameHead + 1
	got, err := framesOf(salvageOf(slices.Concat(one[:cut], other[cut:])))
	if err != nil || len(got) != 2 {
		t.Errorf("got %d frames: %v", len(got), err)
	}
}

func TestADamagedFileLeavesHolesThatASoundCopyFills(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	for i := range batchMachines + 1 {
		old.run(fmt.Sprint("n", i), 0, 1)
	}
	whole := backUp(t, old.Client)
	r, err := newFileReader(bytes.NewReader(whole))
	check(t, err)
	_, _, err = readMachines(r)
	check(t, err)
	damaged := bytes.Clone(whole)
	damaged[r.offset-1] ^= 1 // in the first frame of readings

	fresh := newStory(t)
	restored, err := Restore(t.Context(), fresh.Client, salvageOf(damaged), quietly)
	sound := restored.Saved / 24
	if err != nil || len(restored.Lost) != 1 || restored.Expired != 0 || sound != 1 && sound != batchMachines {
		t.Fatalf("restored %+v: %v", restored, err)
	}
	vouch(t, fresh.Client)
	fresh.expect("", 0, fmt.Sprintf("%d..%d of %d", 8*sound, 8*sound+64*(batchMachines+1-sound), 24*sound))
	fresh.restore(whole).expect("", 0, old.total("", 0))
}
