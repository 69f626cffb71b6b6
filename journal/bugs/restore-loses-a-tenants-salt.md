# A restore gave a tenant's IDs other keys, and keys could collide

**Found by** an independent tester.

**How it showed.** A tenant that was added after the backup, and again after the restore, had an ID answered twice. By calculation, about one new ID a day was called a duplicate at a million a second.

**Cause.** A key was a hash of 64 bits, XORed with a random salt that only the saved state had.

**Fix.** A key is 96 bits of SHA-256 over the ID and the name of the tenant that the token proved. A query is 12 bytes longer, and its ID is hashed twice.

**Test.** `TestATenantThatIsAddedAgainKeepsItsIDs`, `TestATenantCannotReserveAnothersID`, `TestKeysThatShare64BitsAreNotDuplicates`.
