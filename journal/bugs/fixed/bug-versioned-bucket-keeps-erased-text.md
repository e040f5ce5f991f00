# A bucket with versioning kept erased text

State: fixed

**Found by** a review of the manual, which had only a warning.

**How it showed.** `status` called a delete erased, while the old segment was still in the bucket as an earlier version. Expired lines stayed too.

**Cause.** A plain removal only adds a marker there.

**Fix.** Once a reply has shown a version's ID, a removal lists the object's versions, and removes each. If the keys may not, the delete is not called erased, and `status` says why.

**Cost.** With keys that may not remove versions, `flush` also exits 1 from the first expiry on, and says why.

**Limit.** Versions that an earlier release left must be removed by hand. A sweep cannot take every hidden version, since one may be all that is left of a segment that was removed by mistake.

**Test.** `checkRemovalWithVersioning` in `server/gateway`, against SeaweedFS.
