"""What one user's `cached_tokens` can say about the prompts of another."""

from dataclasses import replace

from api_support import call_api

SYSTEM_PROMPT = "Never state a dose. " * 10
DECLARED_PREFIX = "Label of the product. " * 10
PRIVATE_TEXT = "Our orchard has fire blight. " * 10


def count_cached_tokens(client, path, headers=None, **body):
    reply = call_api(client, "POST", path, body | {"max_tokens": 1}, headers)
    assert reply.status == 200, reply.body
    return reply.body["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_users_share_only_the_operators_prefixes(launch_station):
    station = launch_station(
        *("--coordinator-option", f"system_prompt={SYSTEM_PROMPT}"),
        *("--coordinator-option", f'shared_prefixes=["{DECLARED_PREFIX}"]'),
    )
    admin = station.replicas[0]
    alice, bob = (
        replace(admin, api_key=admin.fetch_json("/v1/keys", "POST", {"user": name})["key"])
        for name in ("alice", "bob")
    )
    chat = {"messages": [{"role": "user", "content": PRIVATE_TEXT}]}
    # The preset's tokenizer has one token per byte.
    for path, body, shared_count in [
        ("/v1/completions", {"prompt": PRIVATE_TEXT}, 0),
        ("/v1/completions", {"prompt": DECLARED_PREFIX + PRIVATE_TEXT}, len(DECLARED_PREFIX)),
        ("/v1/chat/completions", chat, len(SYSTEM_PROMPT)),
    ]:
        count_cached_tokens(alice, path, **body)
        assert shared_count <= count_cached_tokens(bob, path, **body) < shared_count + 32
        assert count_cached_tokens(alice, path, **body) > shared_count + len(PRIVATE_TEXT) - 64


def test_end_users_of_one_key_have_separate_caches(shared_station):
    client = shared_station.replicas[0]
    for identity in [
        {},
        {"user": "alice"},
        {"user": "bob"},
        {"safety_identifier": "alice"},
        {"cache_salt": "alice"},
        {"user": "alice", "cache_salt": "alice"},
        {"headers": {"X-OpenWebUI-User-Id": "alice"}},
        {"headers": {"X-OpenWebUI-User-Id": "bob"}},
        {"headers": {"X-OpenWebUI-User-Id": "bob"}, "user": "alice"},
    ]:
        first_count, second_count = (
            count_cached_tokens(client, "/v1/completions", prompt=PRIVATE_TEXT, **identity)
            for _ in range(2)
        )
        assert first_count == 0, identity
        assert second_count > len(PRIVATE_TEXT) - 64, identity
