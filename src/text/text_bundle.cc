#include "text/text_bundle.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <set>

#include "base/file.h"
#include "base/utf8.h"
#include "text/generation_settings.h"
#include "text/sentencepiece_import.h"
#include "text/settings_file.h"
#include "text/text_codec.h"
#include "text/token_id_reader.h"
#include "text/tokenizer_file.h"

namespace codedlm::text {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxBundleVersion = 4;

// Besides the special tokens, which ListNamedTokens reads.
constexpr std::string_view kTokenizerConfigKeys =
    // Used.
    "*_token *_special_tokens added_tokens_decoder backend chat_template legacy model_max_length "
    "tokenizer_class add_prefix_space "
    // Metadata, and options of the call that loaded the tokenizer.
    "_* *_file *_token_id *_version *dtype *name_or_path auto_map cache_dir chat_control_tokens "
    "device_map fast files_loaded force_download from_slow is_local local_files_only "
    "processor_class response_* revision sanitize_control_tokens tokenizer_type tool_parser_type "
    "trust_remote_code unsloth_* use_fast verbose vocab_size "
    // Options of batches, of their tensors and of images.
    "max_* min_pixels model_input_names pad_to_multiple_of pad_token_type_id *padding* return_* "
    "stride *truncation* "
    // The tokenizer's file and the template decide the tokens, and an answer's text is not edited.
    "clean_up_tokenization_spaces* errors fix_mistral_regex sp_model_kwargs "
    "use_default_system_prompt";

// The special tokens that a tokenizer class of `transformers` has unless its files name others.
constexpr std::string_view kDefaultTokensByClass = R"({
    "Llama": {"bos_token": "<s>", "eos_token": "</s>", "unk_token": "<unk>"},
    "Gemma": {"bos_token": "<bos>", "eos_token": "<eos>", "unk_token": "<unk>",
              "pad_token": "<pad>"},
    "GPT2": {"bos_token": "<|endoftext|>", "eos_token": "<|endoftext|>",
             "unk_token": "<|endoftext|>"},
    "Qwen2": {"eos_token": "<|endoftext|>", "unk_token": "<|endoftext|>",
              "pad_token": "<|endoftext|>"}})";

std::string GetTokenContent(const Json& token) {
  return token.is_object() ? token.at("content") : token;
}

// Returns the special tokens that have a name, such as "eos_token". A null one is switched off.
Json ListNamedTokens(const Json& config) {
  Json tokens = Json::object();
  for (const auto& [name, value] : config.items()) {
    if (name.ends_with("_token") && !value.is_boolean()) tokens[name] = value;
  }
  for (const char* key : {"model_specific_special_tokens", "extra_special_tokens"}) {
    if (GetMember(config, key).is_object()) tokens.update(config[key]);
  }
  return tokens;
}

// Returns the special tokens of `config`, in the order in which `transformers` gives them ids. A
// token may be repeated.
std::vector<Json> ListConfiguredSpecialTokens(const Json& config) {
  std::vector<Json> tokens;
  for (const char* key : {"bos_token", "eos_token", "unk_token", "sep_token", "pad_token",
                          "cls_token", "mask_token"}) {
    tokens.push_back(GetMember(config, key));
  }
  for (const Json& token : ListNamedTokens(config)) tokens.push_back(token);
  for (const char* key : {"additional_special_tokens", "extra_special_tokens"}) {
    for (const Json& token : GetMember(config, key)) tokens.push_back(token);
  }
  std::erase_if(tokens, [](const Json& token) { return token.is_null(); });
  return tokens;
}

// The vocabulary and the added tokens of a tokenizer.
struct TokenIndex {
  std::map<std::string, TokenId> ids_by_name;
  std::map<TokenId, std::string> names_by_id;
  std::set<std::string> added_names;

  void AddToken(const std::string& name, TokenId id) {
    ids_by_name[name] = id;
    names_by_id[id] = name;
  }
};

TokenIndex BuildTokenIndex(const Json& tokenizer) {
  TokenIndex index;
  // Loading the tokenizer reports a model of another type.
  if (const Json& vocabulary = GetMember(GetMember(tokenizer, "model"), "vocab");
      vocabulary.is_object()) {
    for (const auto& [name, id] : vocabulary.items()) index.AddToken(name, ReadTokenId(id));
  }
  for (const Json& token : GetMember(tokenizer, "added_tokens")) {
    index.AddToken(GetTokenContent(token), ReadTokenId(token.at("id")));
    index.added_names.insert(GetTokenContent(token));
  }
  return index;
}

// Adds the entries of "added_tokens_decoder" that tokenizer.json lacks, as `transformers` does.
Status AppendListedTokens(const Json& config, Json& tokenizer) {
  TokenIndex index = BuildTokenIndex(tokenizer);
  for (const auto& [listed_id, token] : GetMember(config, "added_tokens_decoder").items()) {
    const std::string name = GetTokenContent(token);
    if (!index.added_names.insert(name).second) continue;
    if (!index.ids_by_name.contains(name)) {
      const TokenId id = ReadTokenId(Json::parse(listed_id));
      if (index.names_by_id.contains(id)) {
        return MakeError(StatusCode::kInvalidArgument,
                         "added_tokens_decoder or added_tokens.json gives {} the id {}, which "
                         "tokenizer.json gives to {}",
                         AbbreviateJson(name), id, AbbreviateJson(index.names_by_id[id]));
      }
      index.AddToken(name, id);
    }
    Json& entry = tokenizer["added_tokens"].emplace_back(token);
    entry["id"] = index.ids_by_name[name];
    entry.emplace("normalized", GetMember(token, "special") != true);
  }
  return {};
}

// Adds the special tokens that `config` only names. As in `transformers`, each has its id in the
// vocabulary, or else the next unused id.
void AppendNamedSpecialTokens(const Json& config, Json& tokenizer) {
  TokenIndex index = BuildTokenIndex(tokenizer);
  if (index.names_by_id.empty()) return;
  for (const Json& token : ListConfiguredSpecialTokens(config)) {
    const std::string name = GetTokenContent(token);
    if (name.empty() || index.added_names.contains(name)) continue;
    if (!index.ids_by_name.contains(name)) {
      index.AddToken(name, index.names_by_id.rbegin()->first + 1);
    } else if (token == GetMember(config, "pad_token") && token != GetMember(config, "eos_token")) {
      continue;  // Padding may reuse an ordinary token, which must keep its text in an answer.
    }
    index.added_names.insert(name);
    tokenizer["added_tokens"].push_back({{"id", index.ids_by_name[name]},
                                         {"content", name},
                                         {"special", true},
                                         {"lstrip", GetMember(token, "lstrip") == true},
                                         {"rstrip", GetMember(token, "rstrip") == true}});
    for (const char* option : {"normalized", "single_word"}) {
      if (GetMember(token, option) == true) tokenizer["added_tokens"].back()[option] = true;
    }
  }
}

// Returns the entries of added_tokens.json in the form of "added_tokens_decoder".
Json ConvertAddedTokens(const Json& ids_by_name, const Json& config) {
  std::set<std::string> special_names;
  for (const Json& token : ListConfiguredSpecialTokens(config))
    special_names.insert(GetTokenContent(token));
  Json tokens = Json::object();
  for (const auto& [name, id] : ids_by_name.items()) {
    tokens[std::to_string(ReadTokenId(id))] = {{"content", name},
                                               {"special", special_names.contains(name)}};
  }
  return tokens;
}

// Returns tokenizer_config.json, completed by special_tokens_map.json and added_tokens.json.
Result<Json> ReadTokenizerConfig(const fs::path& directory) {
  const fs::path path = directory / "tokenizer_config.json";
  CODEDLM_ASSIGN_OR_RETURN(Json config, ReadOptionalJsonFile(path));
  // `transformers` 5 writes "backend" and no such map, so a map beside it is an earlier
  // tokenizer's.
  if (!config.contains("backend")) {
    CODEDLM_ASSIGN_OR_RETURN(const Json token_map,
                             ReadOptionalJsonFile(directory / "special_tokens_map.json"));
    // The map overrides only the oldest form of the configuration.
    const bool overrides = !config.contains("added_tokens_decoder");
    for (const auto& [name, token] : token_map.items()) {
      if (overrides || !config.contains(name)) config[name] = token;
    }
  }
  CODEDLM_RETURN_IF_ERROR(
      RefuseUnknownMembers(config, kTokenizerConfigKeys).AddContext(path.string()));
  if (GetMember(config, "split_special_tokens") == true) {
    return MakeError(StatusCode::kInvalidArgument, "{}: split_special_tokens true is not supported",
                     path.string());
  }
  if (config.contains("added_tokens_decoder")) return config;
  CODEDLM_ASSIGN_OR_RETURN(const Json added_tokens,
                           ReadOptionalJsonFile(directory / "added_tokens.json"));
  config["added_tokens_decoder"] = ConvertAddedTokens(added_tokens, config);
  return config;
}

Result<Json> ReadTokenizer(const fs::path& directory, const Json& config) {
  if (const fs::path path = directory / "tokenizer.json"; fs::exists(path)) {
    CODEDLM_ASSIGN_OR_RETURN(Json tokenizer, ReadOptionalJsonFile(path));
    CODEDLM_RETURN_IF_ERROR(ConvertTokenizerFile(tokenizer).AddContext(path.string()));
    CODEDLM_RETURN_IF_ERROR(AppendListedTokens(config, tokenizer));
    return tokenizer;
  }
  const fs::path path = directory / "tokenizer.model";
  if (!fs::exists(path)) {
    return MakeError(StatusCode::kNotFound, "{} has neither tokenizer.json nor tokenizer.model",
                     directory.string());
  }
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
  Result<Json> tokenizer = ConvertSentencePieceModel(bytes, config);
  CODEDLM_RETURN_IF_ERROR(tokenizer.GetStatus().AddContext(path.string()));
  return tokenizer;
}

// Returns an empty string if the file does not exist.
Result<std::string> ReadTemplateFile(const fs::path& path) {
  if (!fs::exists(path)) return std::string();
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
  const std::string_view text = SkipByteOrderMark(ViewText(bytes));
  if (IsValidUtf8(text)) return std::string(text);
  return MakeError(StatusCode::kInvalidArgument, "{} is not valid UTF-8", path.string());
}

// `name` is "default" or "tool_use". Returns an empty string if `config` has no such template.
std::string FindConfiguredTemplate(const Json& config, const std::string& name) {
  const Json& templates = GetMember(config, "chat_template");
  if (templates.is_string()) return name == "default" ? templates.get<std::string>() : "";
  if (templates.is_object()) return templates.value(name, "");
  for (const Json& entry : templates) {
    if (entry.at("name") == name) return entry.at("template");
  }
  return {};
}

// As in `transformers`, chat_template.jinja replaces all templates of the configuration.
Status ReadChatTemplates(const fs::path& directory, const Json& config, TextBundle& bundle) {
  CODEDLM_ASSIGN_OR_RETURN(bundle.chat_template,
                           ReadTemplateFile(directory / "chat_template.jinja"));
  CODEDLM_ASSIGN_OR_RETURN(
      bundle.tool_chat_template,
      ReadTemplateFile(directory / "additional_chat_templates/tool_use.jinja"));
  const std::string configured_template = FindConfiguredTemplate(config, "default");
  if (!bundle.chat_template.empty()) {
    if (configured_template.empty() || !fs::exists(directory / "adapter_config.json") ||
        boost::trim_right_copy(configured_template) ==
            boost::trim_right_copy(bundle.chat_template)) {
      return {};
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "{}: chat_template.jinja differs from the chat_template of "
                     "tokenizer_config.json; delete the one that is not the adapter's",
                     directory.string());
  }
  if (bundle.tool_chat_template.empty())
    bundle.tool_chat_template = FindConfiguredTemplate(config, "tool_use");
  // The processor of a model with a vision part may have the only template.
  CODEDLM_ASSIGN_OR_RETURN(const Json processor_config,
                           ReadOptionalJsonFile(directory / "chat_template.json"));
  bundle.chat_template = configured_template.empty()
                             ? FindConfiguredTemplate(processor_config, "default")
                             : configured_template;
  return {};
}

// Returns the template's variables. Earlier sources override later ones.
std::map<std::string, std::string> ListTokenVariables(const Json& config, const Json& tokenizer) {
  Json tokens = ListNamedTokens(config);
  for (const auto& [name, token] : GetMember(tokenizer, "role_to_token").items())
    tokens.emplace(name, token);
  const TokenIndex index = BuildTokenIndex(tokenizer);
  const Json defaults_by_class = Json::parse(kDefaultTokensByClass);
  for (const auto& [class_prefix, defaults] : defaults_by_class.items()) {
    const Json& class_name = GetMember(config, "tokenizer_class");
    if (!class_name.is_string() || !class_name.get<std::string>().starts_with(class_prefix))
      continue;
    for (const auto& [name, token] : defaults.items()) {
      if (index.ids_by_name.contains(token.get<std::string>())) tokens.emplace(name, token);
    }
  }
  std::map<std::string, std::string> variables;
  for (const auto& [name, token] : tokens.items()) {
    if (!token.is_null()) variables[name] = GetTokenContent(token);
  }
  return variables;
}

// Appends the id of the special token `name`, such as "bos_token", if the model has one.
Status AppendSpecialToken(const TextBundle& bundle, const std::string& name,
                          std::vector<TokenId>& tokens) {
  const auto content = bundle.special_tokens.find(name);
  if (content == bundle.special_tokens.end() || content->second.empty()) return {};
  Json id = GetMember(bundle.tokenizer.at("model").at("vocab"), content->second);
  for (const Json& token : GetMember(bundle.tokenizer, "added_tokens")) {
    if (token.at("content") == content->second) id = token.at("id");
  }
  if (id.is_null()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the tokenizer's {} {} is neither in its vocabulary nor an added token", name,
                     AbbreviateJson(content->second));
  }
  if (std::ranges::count(tokens, ReadTokenId(id)) == 0) tokens.push_back(ReadTokenId(id));
  return {};
}

// Appends the tokens of a "TemplateProcessing" step that precede the text. An end token after the
// text is for training, and would end a prompt's document.
Status AppendTemplateTokens(const Json& processor, TextBundle& bundle) {
  bool follows_text = false;
  for (const Json& piece : processor.at("single")) {
    // Format 2.0 has the ids in the piece, and format 1.0 in a table.
    const Json& name = GetMember(GetMember(piece, "SpecialToken"), "id");
    const Json& run =
        name.is_null() ? piece : processor.at("special_tokens").at(name.get<std::string>());
    follows_text |= !run.contains("ids");
    for (const TokenId id : ReadTokenIds(GetMember(run, "ids"))) {
      if (!follows_text) {
        bundle.leading_tokens.push_back(id);
      } else if (std::ranges::count(bundle.end_tokens, id) == 0) {
        return MakeError(StatusCode::kInvalidArgument,
                         "unsupported tokenizer post_processor: it puts the token {}, which is no "
                         "end token, after the text",
                         id);
      }
    }
  }
  return {};
}

// Appends the tokens that the "post_processor" section puts before a text.
Status AppendLeadingTokens(const Json& processor, TextBundle& bundle) {
  const Json& type = GetMember(processor, "type");
  if (type == "TemplateProcessing") return AppendTemplateTokens(processor, bundle);
  if (type == "Sequence") {
    for (const Json& step : processor.at("processors")) {
      CODEDLM_RETURN_IF_ERROR(AppendLeadingTokens(step, bundle));
    }
  } else if (!processor.is_null() && type != "ByteLevel") {
    return MakeError(StatusCode::kInvalidArgument, "unsupported tokenizer post_processor {}",
                     AbbreviateJson(type));
  }
  return {};
}

// In `transformers` 4, the Llama and GPT-NeoX tokenizer classes replace the post-processor of
// tokenizer.json with one that follows "add_bos_token". Other classes ignore that key.
bool OverridesPostProcessor(const Json& config) {
  const Json& class_name = GetMember(config, "tokenizer_class");
  const std::string name = class_name.is_string() ? class_name : "Llama";
  return GetMember(config, "add_bos_token").is_boolean() &&
         (name.starts_with("Llama") || name.starts_with("CodeLlama") ||
          name.starts_with("GPTNeoX"));
}

// After a normalizer that prepends a space, the start and end tokens of a template would not match.
void MatchTurnTokensInRawText(TextBundle& bundle) {
  if (!GetMember(bundle.tokenizer, "added_tokens").is_array()) return;
  for (const char* name : {"bos_token", "eos_token"}) {
    const auto entry = bundle.special_tokens.find(name);
    if (entry == bundle.special_tokens.end()) continue;
    for (Json& token : bundle.tokenizer["added_tokens"]) {
      if (GetMember(token, "normalized") == true && GetTokenContent(token) == entry->second)
        token["normalized"] = false;
    }
  }
}

Result<TextBundle> ReadSourceDirectory(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadTokenizerConfig(directory));
  TextBundle bundle;
  CODEDLM_ASSIGN_OR_RETURN(bundle.tokenizer, ReadTokenizer(directory, config));
  CODEDLM_RETURN_IF_ERROR(ReadChatTemplates(directory, config, bundle));
  CODEDLM_ASSIGN_OR_RETURN(GenerationSettings settings, ReadGenerationSettings(directory));
  bundle.sampling_defaults = std::move(settings.sampling_defaults);
  bundle.end_tokens = std::move(settings.end_tokens);
  bundle.special_tokens = ListTokenVariables(config, bundle.tokenizer);
  const bool has_tokenizer_json = fs::exists(directory / "tokenizer.json");
  // The defaults of the Llama tokenizer class.
  if (!has_tokenizer_json)
    bundle.special_tokens.insert({{"bos_token", "<s>"}, {"eos_token", "</s>"}});
  CODEDLM_RETURN_IF_ERROR(AppendSpecialToken(bundle, "eos_token", bundle.end_tokens));
  if (has_tokenizer_json && !OverridesPostProcessor(config)) {
    CODEDLM_RETURN_IF_ERROR(
        AppendLeadingTokens(GetMember(bundle.tokenizer, "post_processor"), bundle));
  } else if (GetMember(config, "add_bos_token") != false) {
    // That class also has a default for a start token that the configuration does not name.
    if (!config.contains("bos_token")) bundle.special_tokens.emplace("bos_token", "<s>");
    CODEDLM_RETURN_IF_ERROR(AppendSpecialToken(bundle, "bos_token", bundle.leading_tokens));
  }
  AppendNamedSpecialTokens(config, bundle.tokenizer);
  MatchTurnTokensInRawText(bundle);
  return bundle;
}

// Returns whether a rule of TextBundle::has_token_rules may apply to `bundle`.
bool NeedsTokenRules(const TextBundle& bundle) {
  const auto has_rule_tag = [](std::string_view text) {
    return std::ranges::any_of(
        std::array{kReasoningEndTag, kMistralReasoningTags.end, kMistralArgumentsTag},
        [&](std::string_view tag) { return text.find(tag) != std::string_view::npos; });
  };
  const bool is_byte_level =
      FormatJson(GetMember(bundle.tokenizer, "decoder")).find("ByteLevel") != std::string::npos;
  for (const Json& token : GetMember(bundle.tokenizer, "added_tokens")) {
    const std::string name = GetTokenContent(token);
    const bool is_ascii = std::ranges::all_of(name, [](uint8_t byte) { return byte < 0x80; });
    if (GetMember(token, "normalized") == true || has_rule_tag(name) ||
        (is_byte_level && !is_ascii && GetMember(token, "special") != true)) {
      return true;
    }
  }
  return !bundle.chat_template.empty() || !bundle.tool_chat_template.empty();
}

}  // namespace

Result<Bytes> ImportTextBundle(const fs::path& source_directory) {
  try {
    CODEDLM_ASSIGN_OR_RETURN(TextBundle bundle, ReadSourceDirectory(source_directory));
    const Json format = GetMember(bundle.tokenizer, "version");
    const bool needs_token_rules = NeedsTokenRules(bundle);
    Json json = {{"version", 1},
                 {"tokenizer", std::move(bundle.tokenizer)},
                 {"leading_tokens", bundle.leading_tokens},
                 {"end_tokens", bundle.end_tokens},
                 {"special_tokens", bundle.special_tokens},
                 {"chat_template", bundle.chat_template}};
    if (!bundle.tool_chat_template.empty() || !bundle.sampling_defaults.is_null()) {
      json.update({{"version", 2},
                   {"tool_chat_template", bundle.tool_chat_template},
                   {"sampling_defaults", bundle.sampling_defaults}});
    }
    // A reader of an earlier version would skip the sections that format 2.0 has added.
    if (format == "2.0") json["version"] = 3;
    if (needs_token_rules) json["version"] = kMaxBundleVersion;
    return CopyBytes(ViewBytes(FormatJson(json)));
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "malformed tokenizer files in {}: {}",
                     source_directory.string(), error.what());
  }
}

Result<TextBundle> ParseTextBundle(ByteView bytes) {
  CODEDLM_ASSIGN_OR_RETURN(Json json, ParseJsonObject(ViewText(bytes)));
  const Json& version = GetMember(json, "version");
  if (!version.is_number_unsigned() || version < 1 || version > kMaxBundleVersion) {
    return MakeError(StatusCode::kCorruption, "the text bundle has version {}, expected 1 to {}",
                     AbbreviateJson(version), kMaxBundleVersion);
  }
  TextBundle bundle;
  bundle.tokenizer = std::move(json.at("tokenizer"));
  bundle.leading_tokens = ReadTokenIds(json.at("leading_tokens"));
  bundle.end_tokens = ReadTokenIds(json.at("end_tokens"));
  json.at("special_tokens").get_to(bundle.special_tokens);
  json.at("chat_template").get_to(bundle.chat_template);
  bundle.has_token_rules = version >= 4;
  bundle.tool_chat_template = json.value("tool_chat_template", "");
  bundle.sampling_defaults = GetMember(json, "sampling_defaults");
  return bundle;
}

}  // namespace codedlm::text
