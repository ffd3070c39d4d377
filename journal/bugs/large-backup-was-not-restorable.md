# A backup above 1 GiB could not be restored

**Found by** an independent test.

**How it showed.** With 1.1 GB of records, `store backup` succeeded, and `store restore` said that the file exceeded its limit. The default quota is 8 GiB.

**Cause.** The reader loaded the whole file, and had a limit that the writer lacked. A higher limit would only have moved the failure to protobuf's 2 GiB, and a restore held about six copies of the records.

**Fix.** A backup is a `BackupStream`, which passes its records in chunks. Concatenated protobuf messages are one message, so the format is unchanged. A restore verifies the checksum, surveys the records, and then converts and writes one chunk at a time.

**What still grows with the store.** A backup sorts the tunnel records in memory. A live restore compares both configurations in memory, and the backup of a release before 0.5.0 is converted there.

**Cost.** A restore reads the file four times, so it copies a pipe to a temporary file.

**Tests.** `BackupFileTest`.
