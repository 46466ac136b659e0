#include "text/jinja/template.h"

#include <algorithm>
#include <array>
#include <utility>

#include "text/jinja/builtins.h"
#include "text/jinja/parser.h"

namespace codedlm::text::jinja {
namespace {

using Kind = SyntaxNode::Kind;

// In units of Value::GetSize.
constexpr size_t kWorkBudget = 64 << 20;
constexpr size_t kNodeCost = 16;
// Of the nodes under evaluation, through all macro calls. It bounds the use of the stack.
constexpr int kMaxEvaluationDepth = 400;

// Those of Jinja2 and `transformers`, besides kTimeFunctionName.
constexpr std::array<std::string_view, 7> kGlobalFunctionNames = {
    "cycler", "dict", "joiner", "lipsum", "namespace", "raise_exception", "range"};

Value MakeLoopState(const List& elements, size_t index) {
  const auto make_integer = [](size_t value) {
    return Value::MakeInteger(static_cast<int64_t>(value));
  };
  const size_t count = elements.size();
  return Value::MakeMapping({{"index", make_integer(index + 1)},
                             {"index0", make_integer(index)},
                             {"revindex", make_integer(count - index)},
                             {"revindex0", make_integer(count - index - 1)},
                             {"length", make_integer(count)},
                             {"depth", make_integer(1)},
                             {"depth0", make_integer(0)},
                             {"first", Value::MakeBoolean(index == 0)},
                             {"last", Value::MakeBoolean(index + 1 == count)},
                             {"previtem", index > 0 ? elements[index - 1] : Value()},
                             {"nextitem", index + 1 < count ? elements[index + 1] : Value()}});
}

class Renderer {
 public:
  explicit Renderer(Mapping variables) : scopes_{std::move(variables)} {}

  MarkedText RenderRoot(const SyntaxNode& root) {
    EvaluateNode(root);
    return std::move(output_);
  }

 private:
  // A statement returns undefined.
  Value EvaluateNode(const SyntaxNode& node) {
    ChargeWork(kNodeCost);
    if (++depth_ > kMaxEvaluationDepth) throw TemplateError("macro calls nest too deeply");
    Value value = EvaluateByKind(node);
    --depth_;
    return value;
  }

  Value EvaluateByKind(const SyntaxNode& node) {
    const auto evaluate_child = [&](size_t index) { return EvaluateNode(node.children[index]); };
    switch (node.kind) {
      case Kind::kLiteral:
        return node.value;
      case Kind::kVariable:
        return FindVariable(node.name);
      case Kind::kNot:
        return Value::MakeBoolean(!evaluate_child(0).IsTruthy());
      case Kind::kConditional:
        return evaluate_child(evaluate_child(0).IsTruthy() ? 1 : 2);
      case Kind::kFor:
        RunLoop(node);
        return {};
      case Kind::kBlock:
        for (const SyntaxNode& statement : node.children) {
          if (jump_ == nullptr) EvaluateNode(statement);
        }
        return {};
      case Kind::kJump:
        jump_ = &node;
        return {};
      case Kind::kCapture: {
        MarkedText outer_output = std::exchange(output_, {});
        scopes_.emplace_back();
        evaluate_child(0);
        scopes_.pop_back();
        return Value::MakeString(std::exchange(output_, std::move(outer_output)));
      }
      case Kind::kMacro:
        macros_[node.name] = &node;
        return {};
      default:
        break;
    }
    if (node.kind == Kind::kOperator && (node.name == "and" || node.name == "or")) {
      const Value left = evaluate_child(0);
      return left.IsTruthy() == (node.name == "or") ? left : evaluate_child(1);
    }
    return EvaluateOperation(node);
  }

  // Handles the nodes that always evaluate all their children.
  Value EvaluateOperation(const SyntaxNode& node) {
    List operands;
    Mapping keywords;
    for (const SyntaxNode& child : node.children) {
      if (child.kind == Kind::kKeyword) {
        keywords[child.name] = EvaluateNode(child.children[0]);
      } else {
        operands.push_back(EvaluateNode(child));
        if (MayTraverseOperand(node, operands.back())) ChargeWork(operands.back().GetSize());
      }
    }
    if (node.kind == Kind::kFunction) {
      if (node.name == kTimeFunctionName) operands.push_back(FindVariable(node.name));
      const auto macro = macros_.find(node.name);
      return ChargeResult(macro == macros_.end() ? CallFunction(node.name, operands, keywords)
                                                 : CallMacro(*macro->second, operands, keywords));
    }
    if (node.kind == Kind::kFilter) return ChargeResult(ApplyFilter(node.name, operands, keywords));
    if (!keywords.empty()) throw TemplateError("unsupported keyword argument of '{}'", node.name);
    return ApplyOperation(node, operands);
  }

  Value CallMacro(const SyntaxNode& macro, const List& arguments, const Mapping& keywords) {
    const size_t caller_first_scope = std::exchange(first_visible_scope_, scopes_.size());
    scopes_.emplace_back();
    size_t bound_count = 0;
    for (size_t index = 0; index + 1 < macro.children.size(); ++index) {
      const SyntaxNode& parameter = macro.children[index];
      const Value* argument =
          index < arguments.size() ? &arguments[index] : keywords.FindMember(parameter.name);
      bound_count += argument != nullptr ? 1 : 0;
      const Value value = argument != nullptr ? *argument : EvaluateNode(parameter.children[0]);
      ChargeWork(kNodeCost);
      scopes_.back()[parameter.name] = value;
    }
    if (bound_count != arguments.size() + keywords.size()) {
      throw TemplateError("the macro '{}' got an argument that it does not take", macro.name);
    }
    Value output = EvaluateNode(macro.children.back());
    scopes_.pop_back();
    first_visible_scope_ = caller_first_scope;
    return output;
  }

  // Templates index and measure the list of messages in each iteration, which takes constant time.
  static bool MayTraverseOperand(const SyntaxNode& node, const Value& operand) {
    const bool is_lookup = node.kind == Kind::kItem || node.kind == Kind::kSet ||
                           node.name == "length" || node.name == "count";
    return !is_lookup || operand.GetType() == Value::Type::kString;
  }

  Value ApplyOperation(const SyntaxNode& node, const List& operands) {
    switch (node.kind) {
      case Kind::kList:
        return Value::MakeList(operands).CopyWithSubtype(
            node.name.empty() ? Value::Subtype::kPlain : Value::Subtype::kTuple);
      case Kind::kMapping:
        return BuildMapping(operands);
      case Kind::kItem:
        return (node.name.empty() ? GetItem : GetPythonAttribute)(operands[0], operands[1]);
      case Kind::kSlice:
        return SliceSequence(operands[0], operands[1], operands[2], operands[3]);
      case Kind::kOperator:
        return ApplyOperator(node.name, operands[0], operands[1]);
      case Kind::kMethod:
        return ChargeResult(CallMethod(node.name, operands));
      case Kind::kTest:
        return Value::MakeBoolean(ApplyTest(node.name, operands));
      case Kind::kOutput:
        output_.AppendText(operands[0].ConvertToText());
        return {};
      default:
        CODEDLM_CHECK(node.kind == Kind::kSet);
        if (operands.size() > 1) {
          operands[1].SetNamespaceMember(node.name, operands[0]);
        } else {
          scopes_.back()[node.name] = operands[0];
        }
        return {};
    }
  }

  static Value BuildMapping(const List& keys_and_values) {
    Mapping members;
    for (size_t index = 0; index < keys_and_values.size(); index += 2) {
      members[keys_and_values[index].GetText()] = keys_and_values[index + 1];
    }
    return Value::MakeMapping(std::move(members));
  }

  // Each iteration has its own scope, so its assignments end with it.
  void RunLoop(const SyntaxNode& loop) {
    const Value sequence = ChargeResult(EvaluateNode(loop.children[1]));
    const List candidates = sequence.ListElements();
    // Jinja2 advances a generator step by step, so both agree on its state only at the loop's end.
    sequence.SetGeneratorLock(true);
    List elements;
    for (const Value& element : candidates) {
      scopes_.push_back(BindTargets(loop.children[0], element));
      if (EvaluateNode(loop.children[2]).IsTruthy()) elements.push_back(element);
      scopes_.pop_back();
    }
    for (size_t index = 0; index < elements.size(); ++index) {
      scopes_.push_back(BindTargets(loop.children[0], elements[index]));
      scopes_.back()["loop"] = MakeLoopState(elements, index);
      ChargeWork(kNodeCost * scopes_.back()["loop"].GetMapping().size());
      EvaluateNode(loop.children[3]);
      scopes_.pop_back();
      const SyntaxNode* jump = std::exchange(jump_, nullptr);
      if (jump != nullptr && jump->name == "break") return;
    }
    sequence.SetGeneratorLock(false);
  }

  static Mapping BindTargets(const SyntaxNode& targets, const Value& element) {
    const std::vector<SyntaxNode>& names = targets.children;
    const List values = names.size() == 1 ? List{element} : element.GetList();
    if (values.size() != names.size()) {
      throw TemplateError("cannot unpack {} values into {} names", values.size(), names.size());
    }
    Mapping scope;
    for (size_t index = 0; index < names.size(); ++index) scope[names[index].name] = values[index];
    return scope;
  }

  Value FindVariable(const std::string& name) const {
    for (size_t index = scopes_.size(); index > first_visible_scope_; --index) {
      if (const Value* value = scopes_[index - 1].FindMember(name)) return *value;
    }
    const Value* value = scopes_.front().FindMember(name);
    if (value != nullptr) return *value;
    const bool is_function =
        macros_.contains(name) || std::ranges::count(kGlobalFunctionNames, name) > 0;
    return is_function ? Value::MakeFunction() : Value();
  }

  void ChargeWork(size_t cost) {
    if (cost > remaining_work_) throw TemplateError("rendering exceeds its work limit");
    remaining_work_ -= cost;
  }

  Value ChargeResult(Value result) {
    ChargeWork(result.GetSize());
    return result;
  }

  std::vector<Mapping> scopes_;
  size_t first_visible_scope_ = 0;  // That of the running macro. The top level is always visible.
  std::map<std::string, const SyntaxNode*> macros_;
  const SyntaxNode* jump_ = nullptr;  // The "break" or "continue" that is leaving a loop's body.
  int depth_ = 0;
  MarkedText output_;
  size_t remaining_work_ = kWorkBudget;
};

}  // namespace

Result<Template> Template::Parse(std::string_view source) {
  if (source.size() > kMaxSourceBytes) {
    return MakeError(StatusCode::kInvalidArgument, "the template exceeds {} bytes",
                     kMaxSourceBytes);
  }
  try {
    return Template(std::make_shared<const SyntaxNode>(ParseTemplate(source)));
  } catch (const TemplateError& error) {
    return Status(StatusCode::kInvalidArgument, error.what());
  }
}

Result<MarkedText> Template::RenderText(Mapping variables) const {
  try {
    return Renderer(std::move(variables)).RenderRoot(*root_);
  } catch (const TemplateError& error) {
    return Status(StatusCode::kInvalidArgument, error.what());
  }
}

}  // namespace codedlm::text::jinja
