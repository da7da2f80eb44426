//! Appends JSON scalars to a buffer.

use super::reader::find_special_byte;

/// Appends `string` with quotes and escape sequences.
#[inline]
pub fn write_string(output: &mut Vec<u8>, string: &str) {
    let mut remainder = string.as_bytes();
    output.push(b'"');
    loop {
        let (plain, escaped) = remainder.split_at(find_special_byte(remainder));
        output.extend_from_slice(plain);
        let Some((&byte, rest)) = escaped.split_first() else {
            return output.push(b'"');
        };
        match byte {
            b'"' | b'\\' => output.extend_from_slice(&[b'\\', byte]),
            b'\n' => output.extend_from_slice(b"\\n"),
            b'\r' => output.extend_from_slice(b"\\r"),
            b'\t' => output.extend_from_slice(b"\\t"),
            _ => {
                output.extend_from_slice(b"\\u00");
                output.extend(
                    [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]),
                );
            }
        }
        remainder = rest;
    }
}

#[inline]
pub fn write_integer(output: &mut Vec<u8>, integer: impl itoa::Integer) {
    output.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
}

/// Appends the shortest text that parses to `float`, or `null` if it is not finite.
#[inline]
pub fn write_float<F: ryu::Float + Into<f64>>(output: &mut Vec<u8>, float: F) {
    let mut buffer = ryu::Buffer::new();
    let text = if float.into().is_finite() {
        buffer.format_finite(float)
    } else {
        "null"
    };
    output.extend_from_slice(text.as_bytes());
}
