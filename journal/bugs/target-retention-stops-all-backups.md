# A target's retention stopped all backups

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** A metric had gone from a stream to a target with a shorter retention. Nights and files failed with `expired`.

**Cause.** A request for the stream was held to the horizon of the targets that may have its metric, although a backup leaves those out.

**Fix.** A backup's request goes by the horizon of the streams that it gets.

**Tests.** `TestAStreamIsBackedUpFromItsOwnHorizon`.
