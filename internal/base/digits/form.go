package digits

// Row is the numbers that fill in a [Form].
type Row = [8]uint32

// Form is a text with places for the numbers of a row.
type Form struct {
	// A place has eight bytes of the text. For each of those, digits has 64 plus the index of a digit of the row, and elsewhere 0.
	text, digits [3 * vectorBytes]byte
	// limits has 10⁸ for each number with a place, and 1 for the others.
	limits [len(Row{})]uint64
}

// Place is some text of a form, and the index of the number that follows it.
type Place struct {
	Before string
	Number int
}

// A kernel in AVX-512 may write a whole vector at the end of its text.
const vectorBytes, wideRoom = 64, 64

// NewForm returns the form of some places, and of the text after them. Together they may have 192 bytes.
func NewForm(after string, places ...Place) *Form {
	f, at := &Form{limits: [...]uint64{1, 1, 1, 1, 1, 1, 1, 1}}, 0
	for _, p := range places {
		at += copy(f.text[at:], p.Before)
		for digit := range 8 {
			f.digits[at], at = byte(vectorBytes+8*p.Number+digit), at+1
		}
		f.limits[p.Number] = tenTo8
	}
	copy(f.text[at:at+len(after)], after)
	return f
}

// AppendRows appends an opening and the filled form for each of some rows, and returns how many it has taken. It stops at an
// opening that is empty or has over 64 bytes, at a number from 10⁸ on, and at one that is not 0 although it has no place.
// Without AVX-512 it takes none. It may overwrite b's spare capacity beyond the text.
func (f *Form) AppendRows(b []byte, openings []string, rows []Row) (_ []byte, taken int) {
	if !hasWide || len(rows) == 0 {
		return b, 0
	}
	at := len(b)
	b = Reserve(b, len(rows)*(vectorBytes+len(f.text))+wideRoom)
	bytes, taken := rowsKernel(&b[at], f, &openings[:len(rows)][0], &rows[0], len(rows))
	return b[:at+bytes], taken
}
