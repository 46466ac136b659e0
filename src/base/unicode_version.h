#pragma once

// Tokens must not depend on the Unicode tables of the installed libraries, which grow with each
// release. These functions let a caller hide what a later version has added or changed.

namespace codedlm {

// Those of PCRE2 10.42 and of utf8proc 2.8, with which the first release was built.
enum class UnicodeVersion { k14, k15 };

bool IsAssignedCharacter(char32_t character, UnicodeVersion version);

// Returns a character of the same size in UTF-8 that has, from `version` on, the general category
// that `character` has in `version`. For most characters that is `character` itself.
char32_t FindStableCharacter(char32_t character, UnicodeVersion version);

}  // namespace codedlm
