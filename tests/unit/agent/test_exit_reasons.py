"""A failed server's reason holds its error, wherever in its last output that stands."""

import pytest

from weightline.agent.launcher.exit_reasons import exit_reason

ENGINE = "\x1b[1;36m(EngineCore_DP0 pid=71)\x1b[0;0m ERROR 01-06 08:00:01 [core.py:866] "
OUTPUTS = {
    "multiple of 16": """pydantic_core._pydantic_core.ValidationError: 1 validation error for CacheConfig
  Value error, The block size must be a multiple of 16. [type=value_error]
    For further information visit https://errors.pydantic.dev/
""",
    "OutOfMemoryError: CUDA out of memory": f"""{ENGINE}Traceback (most recent call last):
{ENGINE}  File "core.py", line 857, in run
{ENGINE}torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 2.00 GiB
"""
    + '(APIServer pid=2)   File "client.py", line 9, in start\n' * 80
    + """(APIServer pid=2) RuntimeError: Engine core initialization failed. See root cause above.
resource_tracker.py:254: UserWarning: There appear to be 1 leaked semaphore objects
""",
    "failed to open GGUF file": """main: loading model
gguf_init_from_file: failed to open GGUF file 'model.gguf'
llama_model_load: error loading model
srv    operator(): cleaning up before exit...
main: exiting due to model loading error
""",
    "goodbye": "hello\ngoodbye\n\n",
}


@pytest.mark.parametrize("cause", OUTPUTS)
def test_the_reason_shows_the_cause(cause):
    message = exit_reason(1, OUTPUTS[cause]).message
    assert message.startswith("the server exited with status 1: ") and cause in message


def test_a_logged_error_is_quoted_and_a_closing_warning_is_not():
    output = f"""{ENGINE}Worker proc VllmWorker-1 died unexpectedly
{ENGINE}EngineCore encountered a fatal error.
{ENGINE}Traceback (most recent call last):
{ENGINE}RuntimeError: Executor failed.
resource_tracker.py:254: UserWarning: There appear to be 1 leaked semaphore objects
  warnings.warn('resource_tracker: There appear to be %d '
"""
    quoted = "Worker proc VllmWorker-1 died unexpectedly ... RuntimeError: Executor failed."
    assert exit_reason(0, output).message == f"the server exited with status 0: {quoted}"


@pytest.mark.parametrize(
    "error",
    [
        'E0110 02:18:44.574338 2 main.cc:245] "port 8001 already in use"',
        "F0110 02:18:44.574338 2 main.cc:245] Check failed: port is free",
        "2027-01-10T02:18:44.574338Z ERROR launcher: no such shard",
        'time=2027-01-10T02:18:44Z level=ERROR msg="no such shard"',
        '{"level":"fatal","message":"no such shard"}',
    ],
)
def test_a_line_that_is_logged_as_an_error_outranks_a_harmless_one(error):
    output = f"Error: Failed to initialize NVML\n{error}\nI0110 02:18:45.702195 20 stub.cc:2] Terminated.\n"
    assert exit_reason(1, output).message == f"the server exited with status 1: {error}"


def test_a_librarys_early_complaint_does_not_displace_the_exception():
    output = "E0110 02:18:44.5 2 dnn.cc:8] Unable to register cuDNN\nValueError: no such layer\n"
    assert exit_reason(1, output).message == "the server exited with status 1: ValueError: no such layer"


def test_nor_does_it_displace_a_later_error_that_has_no_level():
    error = "llama_model_load: error loading model: no such tensor"
    output = f"E0110 02:18:44.5 2 dnn.cc:8] Unable to register cuDNN\n{error}\ncleaning up before exit\n"
    assert error in exit_reason(1, output).message


def test_the_reason_is_one_short_line_whatever_the_output():
    message = exit_reason(-9, "".join(f"Error: {i}\x00\x07" + "x" * 5000 + "\r" for i in range(9))).message
    assert "signal 9" in message and message.isprintable() and len(message) < 1100
    assert exit_reason(3, "").message == "the server exited with status 3"
