#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <iostream>
#include <iterator>
#include <thread>

#include "base/program.h"
#include "base/utf8.h"
#include "cli/client_command.h"
#include "client/answer_printer.h"
#include "client/answer_reader.h"
#include "client/library_search.h"
#include "client/terminal_text.h"

namespace codedlm::cli {
namespace {

constexpr std::string_view kContentCaution =
    "The station checked its computation, not the content. The model can be wrong about facts, "
    "sums and doses.";

constexpr auto kDiscoveryRetryDelay = std::chrono::milliseconds(500);

struct AskOptions {
  std::vector<std::string> words;
  std::optional<std::string> system_message;
  std::optional<uint64_t> seed;
  std::optional<double> temperature;
  std::optional<double> top_p;
  uint32_t max_tokens = 400;
  std::vector<std::string> stop_strings;
  bool ignores_eos = false;
  bool is_raw = false;
  bool uses_library = true;
  bool prints_json = false;
  uint32_t retry_seconds = 60;
};

volatile std::sig_atomic_t is_interrupted = 0;

// The first SIGINT cancels the request; a second one ends the process.
void HandleInterrupt(int signal_number) {
  is_interrupted = 1;
  std::signal(signal_number, SIG_DFL);
}

Result<std::string> ReadPrompt(const std::vector<std::string>& words) {
  std::string prompt = boost::algorithm::join(words, " ");
  if (words.empty()) {
    prompt.assign(std::istreambuf_iterator<char>(std::cin), {});
    CODEDLM_RETURN_IF_ERROR(CheckStandardInput());
    prompt = std::string(SkipByteOrderMark(prompt));
    boost::algorithm::replace_all(prompt, "\r\n", "\n");
    if (prompt.ends_with('\n')) prompt.pop_back();
  }
  if (prompt.empty()) return MakeError(StatusCode::kInvalidArgument, "the question is empty");
  if (!IsValidUtf8(prompt)) {
    return MakeError(StatusCode::kInvalidArgument, "the question is not valid UTF-8");
  }
  return prompt;
}

Json MakeRequestBody(const AskOptions& options, const std::string& prompt) {
  Json body = {{"stream", true},
               {"max_tokens", options.max_tokens},
               {"stop", options.stop_strings},
               {"ignore_eos", options.ignores_eos}};
  if (options.seed) body["seed"] = *options.seed;
  if (options.temperature) body["temperature"] = *options.temperature;
  if (options.top_p) body["top_p"] = *options.top_p;
  if (options.system_message) {
    body["messages"].push_back({{"role", "system"}, {"content", *options.system_message}});
  }
  if (options.is_raw) {
    body["prompt"] = prompt;
  } else {
    body["messages"].push_back({{"role", "user"}, {"content", prompt}});
  }
  return body;
}

// The only coordinator that the user named may be restarting.
Status WaitForDiscovery(client::StationClient& client, Duration retry_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  Status status = client.DiscoverStations();
  for (bool is_first_retry = true;
       status.GetCode() == StatusCode::kUnavailable && std::chrono::steady_clock::now() < deadline;
       is_first_retry = false) {
    if (is_first_retry) {
      fmt::print(stderr, "{}; trying again\n",
                 client::ReplaceControlCharacters(status.GetMessage()));
    }
    std::this_thread::sleep_for(kDiscoveryRetryDelay);
    status = client.DiscoverStations();
  }
  return status;
}

Status AskStation(client::StationClient& client, const AskOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string prompt, ReadPrompt(options.words));
  if (!IsValidUtf8(options.system_message.value_or("")))
    return MakeError(StatusCode::kInvalidArgument, "--system is not valid UTF-8");
  if (!std::ranges::all_of(options.stop_strings, IsValidUtf8))
    return MakeError(StatusCode::kInvalidArgument, "--stop is not valid UTF-8");
  CODEDLM_RETURN_IF_ERROR(WaitForDiscovery(client, std::chrono::seconds(options.retry_seconds)));
  CODEDLM_ASSIGN_OR_RETURN(
      const client::LibraryPassages passages,
      options.uses_library && !options.is_raw
          ? client::SearchLibrary(client, prompt, std::chrono::seconds(options.retry_seconds))
          : client::LibraryPassages());
  std::signal(SIGINT, HandleInterrupt);
  std::ostream discarded_output(nullptr);
  client::AnswerPrinter printer(
      {options.prints_json ? discarded_output : std::cout, isatty(STDOUT_FILENO) != 0},
      {std::cerr, isatty(STDERR_FILENO) != 0});
  const client::AnswerListener listener{
      .on_chunk = std::bind_front(&client::AnswerPrinter::PrintChunk, &printer),
      .on_comment = std::bind_front(&client::AnswerPrinter::PrintComment, &printer),
      .on_notice = std::bind_front(&client::AnswerPrinter::PrintNotice, &printer),
      .is_interrupted = [] { return is_interrupted != 0 || !std::cout; }};
  const Result<std::string> id =
      client::ReadAnswer(client, options.is_raw ? "/v1/completions" : "/v1/chat/completions",
                         MakeRequestBody(options, passages.prompt_prefix + prompt), listener,
                         std::chrono::seconds(options.retry_seconds));
  printer.FinishLine();
  CODEDLM_RETURN_IF_ERROR(id.GetStatus());
  if (options.prints_json) {
    CODEDLM_ASSIGN_OR_RETURN(const Json request, client.FetchJson({.path = "/v1/requests/" + *id}));
    std::cout << FormatJson(request) << std::endl;
  }
  if (passages.is_skipped) {
    printer.PrintNotice(
        "The model was given no passages: the station does not answer, and no peer station has a "
        "library");
  }
  if (!passages.terminal_text.empty()) {
    printer.PrintNotice("The model was given these passages of the library");
    std::cerr << passages.terminal_text;
  }
  printer.PrintNotice(kContentCaution);
  // The answer is complete, so a failure here must not change the exit status.
  const Result<Json> status = client.FetchJson({.path = "/v1/status"});
  if (status.IsOk() && GetMember(*status, "notice").is_string()) {
    printer.PrintNotice((*status)["notice"].get_ref<const std::string&>());
  }
  return {};
}

CommandRegistration::Action DefineAsk(CLI::App& command) {
  const auto options = std::make_shared<AskOptions>();
  command.add_option("question", options->words, "The question; standard input if omitted");
  CLI::Option* raw = command.add_flag("--raw", options->is_raw,
                                      "Continue the text as it is, without the chat format");
  command.add_option("--system", options->system_message, "System message")->excludes(raw);
  command.add_option("--seed", options->seed, "Sampling seed; random if omitted");
  command.add_option("--temperature", options->temperature,
                     "From 0 to 2; the station's default if omitted");
  command.add_option("--top-p", options->top_p, "From 0 to 1; the station's default if omitted");
  command.add_option("--max-tokens", options->max_tokens, "Limit of the answer's length")
      ->capture_default_str();
  command.add_option("--stop", options->stop_strings, "Stop string; may be repeated")
      ->allow_extra_args(false);
  command.add_flag("--ignore-eos", options->ignores_eos, "Continue after an end token");
  command.add_flag("!--no-library", options->uses_library,
                   "Do not search the cooperative's library");
  command.add_flag("--json", options->prints_json,
                   "Print the finished request, with its token ids and seed, instead of streaming");
  command
      .add_option("--retry-seconds", options->retry_seconds,
                  "How long to retry while no coordinator serves the request")
      ->capture_default_str();
  return DefineClientAction(
      command, [options](client::StationClient& client) { return AskStation(client, *options); });
}

const CommandRegistration kAskCommand("ask", "Stream an answer from a station", DefineAsk);

}  // namespace
}  // namespace codedlm::cli
