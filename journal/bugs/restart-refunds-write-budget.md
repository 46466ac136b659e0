# A restart refunded the writes of evicted cache files

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** With a small disk cache and frequent restarts, a coordinator wrote about twice its daily budget.
- **Cause.** A start charges the files that the index does not list, but some of those had already been evicted.
- **Fix.** The index is written before such a file is evicted.
- **Cost.** One more index for each turnover of the whole cache.
- **Test.** `DiskCacheTest.RestartsDoNotRefundEvictedFiles`.
