# A zone that the file named was ignored

Scripts: `zone-in-header-ignored`, `perfmon-zone-ignored`, `timezone-overrides-header`, `zone-column-ignored`. Found by an outside test of the importer at f8b9c46.

**How it showed.** Rows were stored hours off, with exit 0, when the zone stood in a heading, in the row of units or in a column.

**Cause.** Only a few spellings were known, in one heading or right after the time. A zone in the header was used only to ask for `--timezone`.

**Fix.** All headings and units of the time are read. UTC and offsets are applied. Any other word that stands out, or stands in brackets and is no format, asks for `--timezone`; so does a city in the heading, or a zone in a title or a comment. A column that is empty at the top is watched for zones to the end. A name or an offset must agree with the place. A free column that looks like zones asks for `--time-column`.

**Test.** `TestEveryColumnHeadingAndLineIsAccountedFor` and `TestWhatCouldChangeARowStopsTheImport`.

**Choices and cost.** A name such as CET is accepted for the whole year of its place, since a header outlasts a change of the clocks. A logger that keeps winter time needs a zone such as `Etc/GMT-1`.
