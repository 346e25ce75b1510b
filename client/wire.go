package client

import (
	"io"
	"net/url"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// The API's types. Package wire documents their fields.
type (
	Token          = wire.Token
	Tokens         = wire.Tokens
	Member         = wire.Member
	Members        = wire.Members
	MemberState    = wire.MemberState
	Counts         = wire.Counts
	Answer         = wire.Answer
	Group          = wire.Group
	Series         = wire.Series
	Report         = wire.Report
	Gap            = wire.Gap
	Tail           = wire.Tail
	Readings       = wire.Readings
	SourceReadings = wire.SourceReadings
	StoredRun      = wire.StoredRun
	ReportDecoder  = wire.ReportDecoder
	WriteHead      = wire.WriteHead
	WriteDecoder   = wire.WriteDecoder
	Cluster        = wire.Cluster
	Node           = wire.Node
	Shard          = wire.Shard
	Move           = wire.Move
	NodeCell       = wire.NodeCell
	Error          = wire.Error
	ErrorBody      = wire.ErrorBody
	Declaration    = wire.Declaration
	Machine        = wire.Machine
	Stream         = wire.Stream
	Summed         = wire.Summed
	Target         = wire.Target
	Rule           = wire.Rule
	Scrapes        = wire.Scrapes
	Sample         = wire.Sample
	SiteSpool      = wire.SiteSpool
	Span           = wire.Span
	Declared       = wire.Declared
	Listing        = wire.Listing
	Selection      = wire.Selection
	Query          = wire.Query
	Duration       = wire.Duration
	Float          = wire.Float
	Floats         = wire.Floats
	Write          = wire.Write
	Run            = wire.Run
	Mark           = wire.Mark
	Belief         = wire.Belief
	WriteResult    = wire.WriteResult
	Refusal        = wire.Refusal
)

// The API's constants. Package wire documents them.
const (
	MaxWriteReadings  = wire.MaxWriteReadings
	MaxWriteFacts     = wire.MaxWriteFacts
	MediaType         = wire.MediaType
	CodeInvalid       = wire.CodeInvalid
	CodeUnauthorized  = wire.CodeUnauthorized
	CodeForbidden     = wire.CodeForbidden
	CodeNotFound      = wire.CodeNotFound
	CodeNoMatch       = wire.CodeNoMatch
	CodeUnknownSource = wire.CodeUnknownSource
	CodeConflict      = wire.CodeConflict
	CodeUnconfirmed   = wire.CodeUnconfirmed
	CodeBackdated     = wire.CodeBackdated
	CodeFuture        = wire.CodeFuture
	CodeExpired       = wire.CodeExpired
	CodeOutdated      = wire.CodeOutdated
	CodeQuota         = wire.CodeQuota
	DefaultQuota      = wire.DefaultQuota
	TargetPrefix      = wire.TargetPrefix
	CodeTooLarge      = wire.CodeTooLarge
	CodeOverloaded    = wire.CodeOverloaded
	CodeUnavailable   = wire.CodeUnavailable
	CodeInternal      = wire.CodeInternal
	DetailSources     = wire.DetailSources
	DetailHoles       = wire.DetailHoles
	DetailSummary     = wire.DetailSummary
	MaxTime           = wire.MaxTime
	Millisecond       = wire.Millisecond
	Second            = wire.Second
	Minute            = wire.Minute
	Hour              = wire.Hour
	Day               = wire.Day
)

// AppendAnswerHead is [wire.AppendAnswerHead].
func AppendAnswerHead(b []byte, a *Answer, series, reports int) []byte {
	return wire.AppendAnswerHead(b, a, series, reports)
}

// AppendSeries is [wire.AppendSeries].
func AppendSeries(b []byte, s *Series) []byte {
	return wire.AppendSeries(b, s)
}

// AppendSeriesHead is [wire.AppendSeriesHead].
func AppendSeriesHead(b []byte, names []string, value func(name string) string, cells int) []byte {
	return wire.AppendSeriesHead(b, names, value, cells)
}

// AppendCells is [wire.AppendCells].
func AppendCells(b []byte, s *Series) []byte {
	return wire.AppendCells(b, s)
}

// AppendReport is [wire.AppendReport].
func AppendReport(b []byte, r *Report) []byte {
	return wire.AppendReport(b, r)
}

// AppendHoles is [wire.AppendHoles].
func AppendHoles(b []byte, r *Report) []byte {
	return wire.AppendHoles(b, r)
}

// AppendSourceReadings is [wire.AppendSourceReadings].
func AppendSourceReadings(b []byte, s *SourceReadings) []byte {
	return wire.AppendSourceReadings(b, s)
}

// AppendReadingsEnd is [wire.AppendReadingsEnd].
func AppendReadingsEnd(b []byte, r *Readings) []byte {
	return wire.AppendReadingsEnd(b, r)
}

// DecodeReadings is [wire.DecodeReadings].
func DecodeReadings(stream io.Reader, each func(*SourceReadings) error) (*Readings, error) {
	return wire.DecodeReadings(stream, each)
}

// PeekWrite is [wire.PeekWrite].
func PeekWrite(b []byte) (WriteHead, bool) {
	return wire.PeekWrite(b)
}

// Errorf is [wire.Errorf].
func Errorf(status int, code, format string, args ...any) *Error {
	return wire.Errorf(status, code, format, args...)
}

// Invalidf is [wire.Invalidf].
func Invalidf(format string, args ...any) *Error {
	return wire.Invalidf(format, args...)
}

// TooLargef is [wire.TooLargef].
func TooLargef(format string, args ...any) *Error {
	return wire.TooLargef(format, args...)
}

// Overloadedf is [wire.Overloadedf].
func Overloadedf(format string, args ...any) *Error {
	return wire.Overloadedf(format, args...)
}

// Unavailablef is [wire.Unavailablef].
func Unavailablef(format string, args ...any) *Error {
	return wire.Unavailablef(format, args...)
}

// HasCode is [wire.HasCode].
func HasCode(err error, code string) bool {
	return wire.HasCode(err, code)
}

// MatchMachines is [wire.MatchMachines].
func MatchMachines(names ...string) string {
	return wire.MatchMachines(names...)
}

// CheckParameters is [wire.CheckParameters].
func CheckParameters(v url.Values, known ...string) error {
	return wire.CheckParameters(v, known...)
}

// ParseSelection is [wire.ParseSelection].
func ParseSelection(v url.Values, now time.Time) (Selection, error) {
	return wire.ParseSelection(v, now)
}

// ParseQuery is [wire.ParseQuery].
func ParseQuery(v url.Values, now time.Time) (Query, error) {
	return wire.ParseQuery(v, now)
}

// ParseDuration is [wire.ParseDuration].
func ParseDuration(s string) (Duration, error) {
	return wire.ParseDuration(s)
}

// ParseTime is [wire.ParseTime].
func ParseTime(s string, now time.Time) (int64, error) {
	return wire.ParseTime(s, now)
}

// AppendFloat is [wire.AppendFloat].
func AppendFloat(b []byte, f float64) []byte {
	return wire.AppendFloat(b, f)
}

// AppendFloats is [wire.AppendFloats].
func AppendFloats(b []byte, fs []float64) []byte {
	return wire.AppendFloats(b, fs)
}
