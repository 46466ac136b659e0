codedlm_add_module(store DEPENDS codedlm_http codedlm_net TEST_DEPENDS codedlm_fakes codedlm_tls)

# The tests mostly wait for etcd's elections, so they run as parallel shards.
codedlm_shard_test(store_test 16)
