#include "text/text_bundle.h"

#include <algorithm>
#include <set>

#include "base/file.h"
#include "base/utf8.h"
#include "text/sentencepiece_import.h"
#include "text/text_codec.h"
#include "text/token_id_reader.h"

namespace codedlm::text {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxBundleVersion = 3;

// Returns null if the file does not exist.
Result<Json> ReadOptionalJsonFile(const fs::path& path) {
  if (!fs::exists(path)) return Json();
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
  Result<Json> json = ParseJsonObject(ViewText(bytes));
  CODEDLM_RETURN_IF_ERROR(json.GetStatus().AddContext(path.string()));
  return json;
}

std::string GetTokenContent(const Json& token) {
  return token.is_object() ? token.at("content") : token;
}

// Returns the special tokens of `config`, in the order in which `transformers` gives them ids.
std::vector<Json> ListConfiguredSpecialTokens(const Json& config) {
  std::vector<Json> tokens;
  for (const char* key : {"bos_token", "eos_token", "unk_token", "sep_token", "pad_token",
                          "cls_token", "mask_token"}) {
    if (!GetMember(config, key).is_null()) tokens.push_back(config[key]);
  }
  for (const char* key : {"additional_special_tokens", "extra_special_tokens"}) {
    for (const Json& token : GetMember(config, key)) tokens.push_back(token);
  }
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
    tokenizer["added_tokens"].emplace_back(token)["id"] = index.ids_by_name[name];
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

// Returns tokenizer_config.json. If it has no "added_tokens_decoder", it is of an older form, and
// `transformers` lets special_tokens_map.json override it and reads added_tokens.json.
Result<Json> ReadTokenizerConfig(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(Json config, ReadOptionalJsonFile(directory / "tokenizer_config.json"));
  if (config.contains("added_tokens_decoder")) return config;
  CODEDLM_ASSIGN_OR_RETURN(const Json token_map,
                           ReadOptionalJsonFile(directory / "special_tokens_map.json"));
  CODEDLM_ASSIGN_OR_RETURN(const Json added_tokens,
                           ReadOptionalJsonFile(directory / "added_tokens.json"));
  if (!token_map.is_null()) config.update(token_map);
  config["added_tokens_decoder"] = ConvertAddedTokens(added_tokens, config);
  return config;
}

Result<Json> ReadTokenizer(const fs::path& directory, const Json& config) {
  if (fs::exists(directory / "tokenizer.json")) {
    CODEDLM_ASSIGN_OR_RETURN(Json tokenizer, ReadOptionalJsonFile(directory / "tokenizer.json"));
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

// `name` is "default" or "tool_use". Returns an empty string if the model has no such template.
Result<std::string> ReadChatTemplate(const fs::path& directory, const Json& config,
                                     const std::string& name) {
  const bool is_default = name == "default";
  const fs::path path = directory / (is_default ? "chat_template.jinja"
                                                : "additional_chat_templates/" + name + ".jinja");
  if (fs::exists(path)) {
    CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
    const std::string_view text = SkipByteOrderMark(ViewText(bytes));
    if (IsValidUtf8(text)) return std::string(text);
    return MakeError(StatusCode::kInvalidArgument, "{} is not valid UTF-8", path.string());
  }
  const Json& templates = GetMember(config, "chat_template");
  if (templates.is_string()) return is_default ? templates.get<std::string>() : "";
  for (const Json& entry : templates) {
    if (entry.at("name") == name) return entry.at("template").get<std::string>();
  }
  return std::string();
}

Result<std::map<std::string, std::string>> ReadSpecialTokens(const fs::path& directory,
                                                             const Json& config,
                                                             const Json& tokenizer) {
  CODEDLM_ASSIGN_OR_RETURN(const Json token_map,
                           ReadOptionalJsonFile(directory / "special_tokens_map.json"));
  std::map<std::string, std::string> special_tokens;
  for (const char* name : {"bos_token", "eos_token", "unk_token", "pad_token"}) {
    const Json& source = config.contains(name)      ? config
                         : token_map.contains(name) ? token_map
                                                    : GetMember(tokenizer, "role_to_token");
    const Json& token = GetMember(source, name);
    if (!token.is_null()) special_tokens[name] = GetTokenContent(token);
  }
  return special_tokens;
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

// Appends the tokens that the "post_processor" section puts before a text.
Status AppendLeadingTokens(const Json& processor, std::vector<TokenId>& tokens) {
  const Json& type = GetMember(processor, "type");
  if (type == "Sequence") {
    for (const Json& step : processor.at("processors")) {
      CODEDLM_RETURN_IF_ERROR(AppendLeadingTokens(step, tokens));
    }
  } else if (type == "TemplateProcessing") {
    for (const Json& piece : processor.at("single")) {
      // Format 2.0 has the ids in the piece, and format 1.0 in a table.
      const Json& name = GetMember(GetMember(piece, "SpecialToken"), "id");
      const Json& run =
          name.is_null() ? piece : processor.at("special_tokens").at(name.get<std::string>());
      if (!run.contains("ids")) break;
      for (const Json& id : run["ids"]) tokens.push_back(ReadTokenId(id));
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

Result<std::vector<TokenId>> ReadConfiguredEndTokens(const fs::path& directory) {
  for (const char* name : {"generation_config.json", "config.json"}) {
    CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadOptionalJsonFile(directory / name));
    const Json& ids = GetMember(config, "eos_token_id");  // One id, or an array.
    if (!ids.is_null()) return ReadTokenIds(ids);
  }
  return std::vector<TokenId>();
}

Result<Json> ReadSamplingDefaults(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const Json config,
                           ReadOptionalJsonFile(directory / "generation_config.json"));
  Json defaults;
  for (const char* name : {"temperature", "top_p", "top_k", "min_p", "repetition_penalty"}) {
    if (GetMember(config, name).is_number()) defaults[name] = config[name];
  }
  if (GetMember(config, "do_sample") == false) defaults["temperature"] = 0;
  return defaults;
}

Result<TextBundle> ReadSourceDirectory(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadTokenizerConfig(directory));
  TextBundle bundle;
  CODEDLM_ASSIGN_OR_RETURN(bundle.tokenizer, ReadTokenizer(directory, config));
  CODEDLM_ASSIGN_OR_RETURN(bundle.chat_template, ReadChatTemplate(directory, config, "default"));
  CODEDLM_ASSIGN_OR_RETURN(bundle.tool_chat_template,
                           ReadChatTemplate(directory, config, "tool_use"));
  CODEDLM_ASSIGN_OR_RETURN(bundle.sampling_defaults, ReadSamplingDefaults(directory));
  CODEDLM_ASSIGN_OR_RETURN(bundle.special_tokens,
                           ReadSpecialTokens(directory, config, bundle.tokenizer));
  CODEDLM_ASSIGN_OR_RETURN(bundle.end_tokens, ReadConfiguredEndTokens(directory));
  const bool has_tokenizer_json = fs::exists(directory / "tokenizer.json");
  // The defaults of the Llama tokenizer class.
  if (!has_tokenizer_json)
    bundle.special_tokens.insert({{"bos_token", "<s>"}, {"eos_token", "</s>"}});
  if (has_tokenizer_json && !OverridesPostProcessor(config)) {
    CODEDLM_RETURN_IF_ERROR(
        AppendLeadingTokens(GetMember(bundle.tokenizer, "post_processor"), bundle.leading_tokens));
  } else if (GetMember(config, "add_bos_token") != false) {
    // That class also has a default for a start token that the configuration does not name.
    if (!config.contains("bos_token")) bundle.special_tokens.emplace("bos_token", "<s>");
    CODEDLM_RETURN_IF_ERROR(AppendSpecialToken(bundle, "bos_token", bundle.leading_tokens));
  }
  CODEDLM_RETURN_IF_ERROR(AppendSpecialToken(bundle, "eos_token", bundle.end_tokens));
  AppendNamedSpecialTokens(config, bundle.tokenizer);
  return bundle;
}

}  // namespace

Result<Bytes> ImportTextBundle(const fs::path& source_directory) {
  try {
    CODEDLM_ASSIGN_OR_RETURN(TextBundle bundle, ReadSourceDirectory(source_directory));
    const Json format = GetMember(bundle.tokenizer, "version");
    if (!format.is_null() && format != "1.0" && format != "2.0") {
      return MakeError(StatusCode::kInvalidArgument,
                       "tokenizer.json has version {}, expected 1.0 or 2.0",
                       AbbreviateJson(format));
    }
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
    if (format == "2.0") json["version"] = kMaxBundleVersion;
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
  bundle.tool_chat_template = json.value("tool_chat_template", "");
  bundle.sampling_defaults = GetMember(json, "sampling_defaults");
  return bundle;
}

}  // namespace codedlm::text
