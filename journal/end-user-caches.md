# Separate caches for the end users of one key

## Problem

The cache's scope was the API key's user. Open WebUI serves everybody with one key, so `cached_tokens` and the time to the first token showed one person
whether another had sent a text. With the documented recipe, a second caller with that key found 71 tokens of a chat in the cache.

## Options

| Question | Options | Choice |
|---|---|---|
| What names the end user? | OpenAI's `user` and `safety_identifier`, and vLLM's `cache_salt` | All three. Open WebUI 0.12.4 sends none of them for an ordinary model, so also its header `X-OpenWebUI-User-Id` |
| Which one counts if several are present? | A precedence, or all of them | One digest of all. With a precedence, a person who can set a body parameter could choose another person's scope |
| How does the recipe send the header? | `ENABLE_FORWARD_USER_INFO_HEADERS`, or a custom header of the connection | The first: it is a plain environment variable, whereas the connection's settings are also edited in the administrator's pages. The second sends less personal data, and is documented too |
| What happens beside a coordinator of 0.4.0, which takes a new stored field for damage? | The request waits for the upgrade, or loses the digest | It loses the digest. Many programs always send `user`, and they would pause for a whole upgrade. A coordinator of 0.4.0 would ignore the parameter anyway |

The digest is a field of the stored request, and a prefix of its cache scope. Owners, standbys, slices of a prompt and delegated jobs all take the scope from there. A request
without an end user has the scope that it had before. With the header, the second caller finds 0 tokens.
