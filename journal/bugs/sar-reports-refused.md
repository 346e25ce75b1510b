# Ordinary reports were refused

Scripts: `sar-reports-refused`, `sar-in-other-language-refused`, `titles-and-remarks-refused`, `empty-future-row-refused`. Found by an outside test of the importer at f8b9c46.

**How it showed.** sar with several activities, decimal commas or translated totals, titles with a time, long comments, and rrdtool's last empty row were all refused.

**Cause.** Several tables were known only for sadf and in the first MiB. Comments counted as rows. The time was checked before the value.

**Fix.** Under sysstat's title or header the file is read on to the table that has the column, other tables are passed over, and a line without a time is a total. Comments are no rows. A line like a row above a header of another shape is a title. Empty rows in the future are passed over.

**Test.** `TestEveryColumnHeadingAndLineIsAccountedFor`.

**Choices and cost.** Up to 2,000 lines of comments may come before the rows.
