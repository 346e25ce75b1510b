package digits

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var rounds = flag.Int("rounds", 100_000, "rounds of random floats to compare with strconv")

// spell has put write into just the room that it may take, between bytes that must stay.
func spell[T any](t *testing.T, put func([]byte, int, T) int, v T) string {
	b := make([]byte, 1+Room)
	b[0] = '['
	end := put(b, 1, v)
	if b[0] != '[' || end > 1+Room-4 {
		t.Fatalf("%v gives %q, up to %d", v, b, end)
	}
	return string(b[1:end])
}

func checkFloat(t *testing.T, f float64) {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return
	}
	format := byte('f')
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		format = 'e'
	}
	if got, want := spell(t, PutFloat, f), strconv.FormatFloat(f, format, -1, 64); got != want {
		t.Fatalf("%b is spelled %s, not %s", f, got, want)
	}
	four, own := [...]float64{1.25, 0, 1e7 / 3, 17}, math.Float64bits(f)%4
	four[own] = f
	checkList(t, AppendFigures, PutFloat, four[:])
}

// checkList compares a list with its numbers, spelled one by one.
func checkList[T any](t *testing.T, appendAll func([]byte, []T) []byte, put func([]byte, int, T) int, list []T) {
	want := "["
	for _, v := range list {
		want += spell(t, put, v) + ","
	}
	defer func(narrow, wide bool) { accelerated, hasWide = narrow, wide }(accelerated, hasWide)
	for _, way := range [...][2]bool{{accelerated, hasWide}, {accelerated, false}, {}} {
		accelerated, hasWide = way[0], way[1]
		got := appendAll([]byte("["), list)
		if string(got) != want {
			t.Fatalf("%v is spelled %s, not %s, with the kernels %v", list, got, want, way)
		}
	}
}

func TestListsAreSpelledAsTheirNumbersAre(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	odd := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), -1, 0.25, 1 << 26, 1e8, 1e8 - 1, 1e7, 1 << 53}
	for range 2000 {
		figures, size := make([]float64, random.IntN(300)), random.IntN(56)
		numbers := make([]int64, len(figures))
		for i := range figures {
			figures[i] = float64(random.IntN(120<<random.IntN(size+1))) / 120
			if size > 0 && random.IntN(50) == 0 {
				figures[i] = odd[random.IntN(len(odd))]
			}
			numbers[i] = int64(figures[i])
		}
		checkList(t, AppendFigures, PutFloat, figures)
		checkList(t, AppendInts, PutInt, numbers)
	}
}

func TestFloatsAreSpelledAsByStrconv(t *testing.T) {
	around := func(f float64) {
		for _, near := range [...]float64{f, -f, math.Nextafter(f, 0), math.Nextafter(f, math.Inf(1))} {
			checkFloat(t, near)
		}
	}
	for exponent := -1075; exponent <= 1023; exponent++ {
		around(math.Ldexp(1, exponent))
		around(math.Pow10(exponent % 309))
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range *rounds {
		checkFloat(t, math.Float64frombits(random.Uint64()))
		checkFloat(t, math.Ldexp(1+random.Float64(), random.IntN(60)-4))
		checkFloat(t, math.Ldexp(1+random.Float64(), -random.IntN(22)))
		// Short decimals, averages of counts, and short binary fractions, which can lie halfway between decimals.
		around(float64(random.Int64N(1<<random.IntN(54)+1)) / math.Pow10(random.IntN(17)))
		checkFloat(t, float64(random.IntN(1<<24))/float64(1+random.IntN(3000)))
		checkFloat(t, math.Ldexp(float64(random.Int64N(1<<random.IntN(54)+1)), -random.IntN(54)))
	}
}

func TestFiguresThatJSONLacksAreStrings(t *testing.T) {
	for want, f := range map[string]float64{`"NaN"`: -math.NaN(), `"Infinity"`: math.Inf(1),
		`"-Infinity"`: math.Inf(-1)} {
		if got := spell(t, PutFloat, f); got != want {
			t.Errorf("%v is spelled %s", f, got)
		}
	}
}

func TestWholeNumbersAreSpelledAsByStrconv(t *testing.T) {
	numbers := []int64{math.MinInt64, math.MaxInt64}
	for power := int64(1); power <= 1e18 && power > 0; power *= 10 {
		numbers = append(numbers, power-1, power, power+1, -power)
	}
	for half := range int64(10_000) { // every group of four digits, in each half of eight
		numbers = append(numbers, half, half*10_000+9_999-half)
	}
	random := rand.New(rand.NewPCG(3, 4))
	for range 100_000 {
		numbers = append(numbers, random.Int64()>>random.IntN(63))
	}
	for _, n := range numbers {
		want := strconv.FormatInt(n, 10)
		if got, appended := spell(t, PutInt, n), AppendInt([]byte("x"), n); got != want ||
			string(appended) != "x"+want {
			t.Fatalf("%d is spelled %s, and appended as %s", n, got, appended)
		}
		checkList(t, AppendInts, PutInt, []int64{n, 0, n / 2, 7})
	}
}

func TestAFormIsFilledInUntilARowDoesNotFit(t *testing.T) {
	before := strings.Repeat("long", 19)
	form, random := NewForm("},", Place{"", 7}, Place{before, 0}, Place{",b=", 3}, Place{before, 7}), rand.New(rand.NewPCG(7, 8))
	for range 3000 {
		rows, want, fitting := make([]Row, random.IntN(20)), "[", 0
		openings := make([]string, len(rows))
		for i := range rows {
			r := &rows[i]
			openings[i] = strings.Repeat("o", random.IntN(66))
			for _, number := range [...]int{0, 3, 7} {
				r[number] = random.Uint32N(tenTo8) >> random.IntN(28)
			}
			if random.IntN(20) == 0 {
				r[random.IntN(len(r))] = [...]uint32{1, tenTo8 - 1, tenTo8, math.MaxUint32}[random.IntN(4)]
			}
			if hasWide && fitting == i && openings[i] != "" && len(openings[i]) <= 64 && slices.Max(r[:]) < tenTo8 && r[1]|r[2]|r[4]|r[5]|r[6] == 0 {
				want, fitting = want+fmt.Sprintf("%s%d%s%d,b=%d%s%d},", openings[i], r[7], before, r[0], r[3], before, r[7]), i+1
			}
		}
		got, taken := form.AppendRows([]byte("["), openings, rows)
		if string(got) != want || taken != fitting {
			t.Fatalf("%v gives %d rows %s, not %d rows %s", rows, taken, got, fitting, want)
		}
	}
}

func FuzzFloat(f *testing.F) {
	f.Add(4210.125)
	f.Fuzz(checkFloat)
}

func BenchmarkAverages(b *testing.B) {
	figures, text := make([]float64, 1<<14), make([]byte, Room)
	for i := range figures {
		figures[i] = float64(rand.IntN(1<<20)) / 120
	}
	b.Run("digits", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			PutFloat(text, 0, figures[i%len(figures)])
		}
	})
	b.Run("lists", func(b *testing.B) {
		const together = 128
		var list []byte
		for i := 0; i < b.N; i += together {
			list = AppendFigures(list[:0], figures[i%len(figures):][:together])
		}
	})
	b.Run("strconv", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			strconv.AppendFloat(text[:0], figures[i%len(figures)], 'f', -1, 64)
		}
	})
}
