# An inventory file in UTF-16 was refused

Scripts: `inventory-utf16-refused`. Found by an outside test of the importer at f8b9c46.

**How it showed.** A listing that Windows PowerShell had saved was refused as invalid JSON.

**Cause.** Only UTF-8's byte-order mark was known.

**Fix.** The file is decoded by its mark, with the same library call as in the importer.

**Test.** `TestAnInventoryFileMayBeUTF16`.

**Choices and cost.** None.
