"""LangChain and the OpenAI client on SmolLM2-1.7B-Instruct; `./test langchain` runs these tests."""

import json

import openai
import pytest
from langchain_core.messages import HumanMessage
from langchain_core.tools import tool
from langchain_openai import ChatOpenAI
from pydantic import BaseModel, Field
from real_models import import_model

from station_checks import start_checked_station

QUESTION = "What is 37 multiplied by 0.75?"


@tool
def multiply(a: float, b: float) -> float:
    """Multiplies two numbers."""
    return a * b


class Multiplication(BaseModel):
    """Two numbers to multiply."""

    first_factor: float = Field(description="The first number")
    second_factor: float = Field(description="The second number")


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    directory = tmp_path_factory.mktemp("smollm2")
    model = import_model("HuggingFaceTB/SmolLM2-1.7B-Instruct", directory / "model")
    # This model was trained to call tools, but its chat template does not mention them.
    with start_checked_station(model, directory / "station", []) as station:
        yield {"base_url": f"{station.replicas[0].url}/v1", "api_key": station.replicas[0].api_key}


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("tool_choice", [None, "any", "multiply"])
def test_bind_tools_completes_a_calculator_round_trip(connection, tool_choice, is_streamed):
    model = ChatOpenAI(
        **connection, model="any", temperature=0, max_tokens=100, streaming=is_streamed
    )
    messages = [HumanMessage(QUESTION)]
    reply = model.bind_tools([multiply], tool_choice=tool_choice).invoke(messages)
    [call] = reply.tool_calls
    assert call["args"] == {"a": 37, "b": 0.75}
    answer = model.bind_tools([multiply]).invoke([*messages, reply, multiply.invoke(call)])
    assert answer.tool_calls == []
    assert "27.75" in answer.content


@pytest.mark.parametrize("method", ["json_schema", "function_calling"])
def test_with_structured_output_extracts_the_factors(connection, method):
    model = ChatOpenAI(**connection, model="any", temperature=0, max_tokens=100)
    result = model.with_structured_output(Multiplication, method=method).invoke(QUESTION)
    assert result == Multiplication(first_factor=37, second_factor=0.75)


class GetRainfall(BaseModel):
    """Returns the rainfall in one town."""

    town: str


@pytest.mark.parametrize("tool_choice", ["auto", "required", "GetRainfall"])
def test_sdk_parses_a_strict_call(connection, tool_choice):
    named_choice = {"type": "function", "function": {"name": tool_choice}}
    completion = openai.OpenAI(**connection).chat.completions.parse(
        model="any",
        messages=[{"role": "user", "content": "Get the rainfall in Oslo."}],
        tools=[openai.pydantic_function_tool(tool) for tool in (Multiplication, GetRainfall)],
        tool_choice=tool_choice if tool_choice.islower() else named_choice,
        temperature=0,
        max_tokens=100,
    )
    [call] = completion.choices[0].message.tool_calls
    assert call.function.parsed_arguments == GetRainfall(town="Oslo")


@pytest.mark.parametrize("tool_choice", ["auto", "required"])
def test_sdk_and_langchain_get_parallel_strict_calls(connection, tool_choice):
    question = "Get the rainfall in Oslo and in Lima."
    expected_arguments = [{"town": "Oslo"}, {"town": "Lima"}]
    options = {"model": "any", "temperature": 0, "max_tokens": 100}
    with openai.OpenAI(**connection).chat.completions.stream(
        messages=[{"role": "user", "content": question}],
        tools=[openai.pydantic_function_tool(GetRainfall)],
        tool_choice=tool_choice,
        **options,
    ) as stream:
        calls = stream.get_final_completion().choices[0].message.tool_calls
    assert [json.loads(call.function.arguments) for call in calls] == expected_arguments
    model = ChatOpenAI(**connection, **options)
    reply = model.bind_tools([GetRainfall], tool_choice=tool_choice, strict=True).invoke(question)
    assert [call["args"] for call in reply.tool_calls] == expected_arguments


def test_final_message_is_continued(connection):
    messages = [
        {"role": "user", "content": "List the first five letters of the Greek alphabet."},
        {"role": "assistant", "content": "The first five are alpha, beta,"},
    ]
    completion = openai.OpenAI(**connection).chat.completions.create(
        model="any",
        messages=messages,
        temperature=0,
        max_tokens=4,
        extra_body={"continue_final_message": True},
    )
    assert completion.choices[0].message.content.startswith(" gamma")
